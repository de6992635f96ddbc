//! Recognizes the lines of stack traces: Java, .NET, JavaScript, Python, Ruby, Go, Rust and PHP.

use super::input::remove_color_codes;

const PYTHON_HEADER: &str = "Traceback (most recent call last):";
const GO_HEADER: &str = "goroutine ";
/// Unindented lines that never start a record.
const CONTINUATION_PREFIXES: [&str; 8] = [
    "Caused by:",
    "During handling of the above exception",
    "The above exception was the direct cause",
    "--- End of ",
    "stack backtrace:",
    "note: run with `RUST_BACKTRACE",
    "Stack trace:",
    "[signal SIG",
];

/// What the lines of a record so far allow to follow.
#[derive(Clone, Copy, PartialEq)]
pub enum TraceState {
    /// No frame yet, so the name of an exception may follow.
    Message,
    Frames,
    /// The next unindented line names the exception.
    PythonFrames,
    /// Function calls are not indented.
    GoFrames,
}

/// Whether `line` starts as `java.io.IOException: closed` or `TypeError: x` does.
fn names_exception(line: &str) -> bool {
    let line = remove_color_codes(line);
    let name = line.split(": ").next().unwrap_or(&line).trim_end_matches(':');
    // A time or a column separator is no part of a type's name.
    let is_type_name = !name.contains([' ', '\t', '"', ',', ';', '|'])
        && !name.trim_start_matches('[').starts_with(|first: char| first.is_ascii_digit());
    is_type_name && ["Exception", "Error", "Throwable"].iter().any(|suffix| name.ends_with(suffix))
}

fn is_go_header(line: &str) -> bool {
    line.starts_with(GO_HEADER) && line.ends_with("]:")
}

impl TraceState {
    pub fn from_first_line(line: &str) -> Self {
        let default_state = if line.ends_with(PYTHON_HEADER) { Self::PythonFrames } else { Self::Message };
        Self::Message.accept_line(line).unwrap_or(default_state)
    }

    /// The state after `line`, or `None` if `line` starts another record.
    pub fn accept_line(self, line: &str) -> Option<Self> {
        let is_numbered_frame = self == Self::Frames && matches!(line.as_bytes(), [b'#', b'0'..=b'9', ..]);
        let is_go_call =
            || line.ends_with(')') && line.split_once('(').is_some_and(|(name, _)| !name.contains(' '));
        match self {
            Self::Message if line.starts_with([' ', '\t']) => Some(Self::Frames),
            _ if line.starts_with([' ', '\t']) || is_numbered_frame => Some(self),
            _ if is_go_header(line) => Some(Self::GoFrames),
            Self::Message if line.starts_with(PYTHON_HEADER) => Some(Self::PythonFrames),
            Self::Message if names_exception(line) => Some(Self::Frames),
            Self::PythonFrames => Some(Self::Frames),
            Self::GoFrames if is_go_call() || line.starts_with("created by ") => Some(self),
            _ if !CONTINUATION_PREFIXES.iter().any(|prefix| line.starts_with(prefix)) => None,
            // Another Python traceback follows.
            _ if line.contains(" above exception") => Some(Self::Message),
            _ => Some(Self::Frames),
        }
    }
}
