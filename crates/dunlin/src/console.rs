//! Replacements for the standard library's printing macros, which panic on a write error.

use std::fmt::Arguments;
use std::io::{Error, ErrorKind, Write};
use std::sync::OnceLock;

use anyhow::{Result, bail};

static FIRST_OUTPUT_ERROR: OnceLock<Error> = OnceLock::new();

/// The command continues after an error, which `check_output` reports. A closed pipe is none.
pub fn write_output(text: Arguments) {
    if let Err(error) = std::io::stdout().write_fmt(text)
        && error.kind() != ErrorKind::BrokenPipe
    {
        let _ = FIRST_OUTPUT_ERROR.set(error);
    }
}

/// There is no other stream on which to report an error.
pub fn write_diagnostic(text: Arguments) {
    let _ = std::io::stderr().write_fmt(text);
}

pub fn check_output() -> Result<()> {
    match FIRST_OUTPUT_ERROR.get() {
        Some(error) => bail!("the command completed, but cannot write to standard output: {error}"),
        None => Ok(()),
    }
}

macro_rules! print_output {
    ($($argument:tt)*) => {
        $crate::console::write_output(format_args!("{}\n", format_args!($($argument)*)))
    };
}

macro_rules! print_diagnostic {
    ($($argument:tt)*) => {
        $crate::console::write_diagnostic(format_args!("{}\n", format_args!($($argument)*)))
    };
}

pub(crate) use {print_diagnostic as eprintln, print_output as println};
