//! Scanning, unescaping and escaping JSON strings.

use wide::u8x16;

/// Flags for the characters that a JSON writer escapes beyond the required ones. They are stored.
const ESCAPES_NON_ASCII: u8 = 1;
const ESCAPES_SLASH: u8 = 2;
/// `<`, `>` and `&`, as Go writes them.
const ESCAPES_HTML: u8 = 4;
const USES_UPPERCASE_HEX: u8 = 8;
const ESCAPES_APOSTROPHE: u8 = 16;
const ESCAPES_EQUALS_SIGN: u8 = 32;

/// The position of the first quote, backslash or control character at or after `position`, or `source.len()`.
#[inline(always)]
fn find_special_byte(source: &[u8], mut position: usize) -> usize {
    #[inline(always)]
    fn find_in_block(block: [u8; 16]) -> u32 {
        let bytes = u8x16::from_array(block);
        let controls = bytes.min(u8x16::splat(0x1f)).simd_eq(bytes);
        (bytes.simd_eq(u8x16::splat(b'"')) | bytes.simd_eq(u8x16::splat(b'\\')) | controls).to_bitmask()
    }
    while let Some(&block) = source.get(position..position + 16).and_then(<[u8]>::first_chunk) {
        let mask = find_in_block(block);
        if mask != 0 {
            return position + mask.trailing_zeros() as usize;
        }
        position += 16;
    }
    let remaining = source.len().saturating_sub(position);
    match source.last_chunk() {
        Some(&block) => {
            source.len() - remaining
                + ((find_in_block(block) | 1 << 16) >> (16 - remaining)).trailing_zeros() as usize
        }
        None => (position..source.len())
            .find(|&index| matches!(source[index], b'"' | b'\\' | 0..0x20))
            .unwrap_or(source.len()),
    }
}

/// Scans a string whose content starts at `start`. Returns the position of its closing quote and whether it
/// has escapes, or the position of the first invalid byte.
#[inline(always)]
pub fn scan_string(source: &[u8], start: usize) -> Result<(usize, bool), usize> {
    let position = find_special_byte(source, start);
    if source.get(position) == Some(&b'"') {
        Ok((position, false))
    } else {
        scan_escapes(source, position).map(|end| (end, true))
    }
}

#[inline(never)]
fn scan_escapes(source: &[u8], mut position: usize) -> Result<usize, usize> {
    loop {
        let escape_length = match source[position..] {
            [b'"', ..] => return Ok(position),
            [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => 2,
            _ if parse_unicode_escape(&source[position..]).is_some() => 6,
            _ => return Err(position),
        };
        position = find_special_byte(source, position + escape_length);
    }
}

fn parse_unicode_escape(text: &[u8]) -> Option<u32> {
    let digits = text.strip_prefix(b"\\u")?.first_chunk::<4>()?;
    digits.iter().try_fold(0, |code, &digit| Some(code << 4 | char::from(digit).to_digit(16)?))
}

/// Appends the value of `content`, which [`scan_string`] has accepted. A lone surrogate becomes U+FFFD.
/// Returns the flags with which [`escape_string`] is most likely to reproduce `content`.
pub fn unescape_string(mut content: &[u8], output: &mut Vec<u8>) -> u8 {
    let mut flags = 0;
    loop {
        let (plain, escape) = content.split_at(find_special_byte(content, 0));
        output.extend_from_slice(plain);
        let Some(mut code) = parse_unicode_escape(escape) else {
            let [_, letter, rest @ ..] = escape else { return flags };
            flags |= if *letter == b'/' { ESCAPES_SLASH } else { 0 };
            output.push(match letter {
                b'b' => 8,
                b'f' => 12,
                b'n' => b'\n',
                b'r' => b'\r',
                b't' => b'\t',
                other => *other,
            });
            content = rest;
            continue;
        };
        content = &escape[6..];
        if let (0xd800..0xdc00, Some(low @ 0xdc00..0xe000)) = (code, parse_unicode_escape(content)) {
            code = 0x1_0000 + ((code - 0xd800) << 10) + (low - 0xdc00);
            content = &content[6..];
        }
        let character = char::from_u32(code).unwrap_or(char::REPLACEMENT_CHARACTER);
        flags |= get_escape_flag(character);
        flags |= if escape[2..6].iter().any(u8::is_ascii_uppercase) { USES_UPPERCASE_HEX } else { 0 };
        output.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
    }
}

fn get_escape_flag(character: char) -> u8 {
    match character {
        '/' => ESCAPES_SLASH,
        '<' | '>' | '&' => ESCAPES_HTML,
        '\'' => ESCAPES_APOSTROPHE,
        '=' => ESCAPES_EQUALS_SIGN,
        '\u{80}'.. => ESCAPES_NON_ASCII,
        _ => 0,
    }
}

/// Appends `value` as the content of a JSON string.
pub fn escape_string(value: &[u8], flags: u8, output: &mut Vec<u8>) {
    escape_text(simdutf8::basic::from_utf8(value).unwrap_or_default(), flags, output);
}

#[inline(always)]
pub(crate) fn escape_text(mut rest: &str, flags: u8, output: &mut Vec<u8>) {
    loop {
        let length = if flags & !USES_UPPERCASE_HEX == 0 {
            find_special_byte(rest.as_bytes(), 0)
        } else {
            let needs_escape = |byte: u8| {
                matches!(byte, b'"' | b'\\' | 0..0x20) || flags & get_escape_flag(byte.into()) != 0
            };
            rest.bytes().position(needs_escape).unwrap_or(rest.len())
        };
        output.extend_from_slice(&rest.as_bytes()[..length]);
        let mut characters = rest[length..].chars();
        let Some(character) = characters.next() else { return };
        rest = characters.as_str();
        let letter = match character {
            '"' | '\\' | '/' => character as u8,
            '\u{8}' => b'b',
            '\u{c}' => b'f',
            '\n' => b'n',
            '\r' => b'r',
            '\t' => b't',
            _ => {
                let digits =
                    if flags & USES_UPPERCASE_HEX == 0 { b"0123456789abcdef" } else { b"0123456789ABCDEF" };
                for unit in character.encode_utf16(&mut [0; 2]) {
                    output.extend_from_slice(b"\\u");
                    output.extend([12, 8, 4, 0].map(|shift| digits[usize::from(*unit >> shift & 15)]));
                }
                continue;
            }
        };
        output.extend_from_slice(&[b'\\', letter]);
    }
}
