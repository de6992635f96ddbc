//! Compresses responses for clients that ask. See `journal/response-compression.md`.

use std::io::{Read, Write};

use dunlin_core::{Result, format_error};
use http::HeaderMap;
use http::header::ACCEPT_ENCODING;

/// A shorter body fits in about one packet anyway.
pub(super) const MIN_COMPRESSED_BYTES: usize = 2_048;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ContentEncoding {
    Zstd,
    Gzip,
}

impl ContentEncoding {
    /// The cheapest encoding that `Accept-Encoding` names with a weight above 0.
    pub(super) fn select_accepted(headers: &HeaderMap) -> Option<Self> {
        let accepted = headers.get(ACCEPT_ENCODING)?.to_str().ok()?;
        [Self::Zstd, Self::Gzip].into_iter().find(|encoding| {
            accepted.split(',').any(|item| {
                let (name, parameter) = item.split_once(';').unwrap_or((item, "q=1"));
                let weight = parameter.split_once('=').and_then(|(_, text)| text.trim().parse::<f32>().ok());
                name.trim().eq_ignore_ascii_case(encoding.get_name()) && weight > Some(0.0)
            })
        })
    }

    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::Zstd => "zstd",
            Self::Gzip => "gzip",
        }
    }

    pub(super) fn compress_body(self, body: &[u8]) -> Result<Vec<u8>> {
        let compressed = match self {
            Self::Zstd => zstd::bulk::compress(body, 1),
            Self::Gzip => {
                let mut output = Vec::with_capacity(body.len() / 4);
                flate2::bufread::GzEncoder::new(body, flate2::Compression::fast())
                    .read_to_end(&mut output)
                    .map(|_| output)
            }
        };
        compressed.map_err(|error| format_error!(Internal, "cannot compress the response: {error}"))
    }
}

/// Compresses the parts of one response.
pub(super) enum StreamEncoder {
    Zstd(zstd::Encoder<'static, Vec<u8>>),
    Gzip(flate2::write::GzEncoder<Vec<u8>>),
}

impl StreamEncoder {
    pub fn new(encoding: ContentEncoding) -> std::io::Result<Self> {
        Ok(match encoding {
            ContentEncoding::Zstd => Self::Zstd(zstd::Encoder::new(Vec::new(), 1)?),
            ContentEncoding::Gzip => {
                Self::Gzip(flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast()))
            }
        })
    }

    pub fn compress_part(&mut self, part: &[u8], is_last: bool) -> std::io::Result<Vec<u8>> {
        Ok(std::mem::take(match self {
            Self::Zstd(encoder) => {
                encoder.write_all(part)?;
                if is_last { encoder.do_finish() } else { encoder.flush() }?;
                encoder.get_mut()
            }
            Self::Gzip(encoder) => {
                encoder.write_all(part)?;
                if is_last { encoder.try_finish() } else { encoder.flush() }?;
                encoder.get_mut()
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_only_an_accepted_encoding() {
        for (header, expected) in [
            ("gzip, deflate, br, zstd", Some(ContentEncoding::Zstd)),
            ("zstd;q=0, GZIP ; q=0.5", Some(ContentEncoding::Gzip)),
            ("gzip;q=0.0, identity", None),
            ("", None),
        ] {
            let headers = HeaderMap::from_iter([(ACCEPT_ENCODING, header.parse().unwrap())]);
            assert_eq!(ContentEncoding::select_accepted(&headers), expected, "{header}");
        }
    }
}
