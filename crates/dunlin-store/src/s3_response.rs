//! Checks the body of a successful listing or batch delete before `object_store` parses it.
//!
//! S3 can answer 200 with another document. `object_store` reads any XML as an empty last page of a listing, ignores
//! `IsTruncated`, fails a page at a key that is no `Path`, and panics if a batch delete reports an error for a key that
//! it did not send.

use object_store::path::Path;
use quick_xml::Reader;
use quick_xml::events::Event;
use serde::Deserialize;

/// The variant is the root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Document {
    ListBucketResult {
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
    DeleteResult {
        #[serde(rename = "$value", default)]
        outcomes: Vec<DeleteOutcome>,
    },
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
pub(crate) enum DeleteOutcome {
    Deleted { key: String },
    Error { code: String },
}

/// Whether the key of the `Contents` element is empty or has an empty, relative or unprintable segment. Dunlin writes none.
fn has_foreign_key(element: &str) -> bool {
    let Some((key, _)) = element.split_once("<Key>").and_then(|(_, rest)| rest.split_once("</Key>")) else {
        return false;
    };
    !quick_xml::escape::unescape(key)
        .is_ok_and(|key| Path::parse(&key).is_ok_and(|path| path.as_ref() == key))
}

/// The listing without foreign keys, and without a continuation token if it is the last page. `None` unless `body` is a
/// whole listing that can be continued.
pub(crate) fn normalize_listing(body: &[u8]) -> Option<String> {
    let body = String::from_utf8_lossy(body);
    // The reader's positions do not count a byte order mark.
    let body = body.trim_start_matches('\u{feff}');
    let is_truncated = match quick_xml::de::from_str(body).ok()? {
        Document::ListBucketResult { is_truncated, next_continuation_token }
            if !is_truncated || !next_continuation_token.is_empty() =>
        {
            is_truncated
        }
        _ => return None,
    };
    let (mut reader, mut listing) = (Reader::from_str(body), String::with_capacity(body.len()));
    loop {
        let start = reader.buffer_position() as usize;
        let get_text = |reader: &Reader<_>| body.get(start..reader.buffer_position() as usize);
        let is_kept = match reader.read_event().ok()? {
            Event::Eof => return Some(listing),
            Event::Start(tag) if tag.name().as_ref() == "Contents" => {
                reader.read_to_end(tag.name()).ok()?;
                !has_foreign_key(get_text(&reader)?)
            }
            Event::Start(tag) if tag.name().as_ref() == "NextContinuationToken" => {
                reader.read_to_end(tag.name()).ok()?;
                is_truncated
            }
            Event::Empty(tag) => tag.name().as_ref() != "NextContinuationToken",
            _ => true,
        };
        if is_kept {
            listing.push_str(get_text(&reader)?);
        }
    }
}

/// Empty if `body` is another document.
pub(crate) fn parse_delete_outcomes(body: &[u8]) -> Vec<DeleteOutcome> {
    match quick_xml::de::from_reader(body) {
        Ok(Document::DeleteResult { outcomes }) => outcomes,
        _ => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ERROR: &str = "<Error><Key>other</Key><Code>InternalError</Code><Message>Retry.</Message></Error>";

    fn is_complete_listing(body: &[u8]) -> bool {
        normalize_listing(body).is_some()
    }

    #[test]
    fn removes_only_foreign_keys_and_the_token_of_a_last_page() {
        let format_contents = |key: &str| format!("<Contents><Key>{key}</Key><Size>1</Size></Contents>");
        let format_listing = |element: &str| {
            let contents = format_contents("é &amp; b/c");
            format!(
                "<ListBucketResult>\n {contents}\n{element}{contents}<IsTruncated>false</IsTruncated></ListBucketResult>"
            )
        };
        let tokens = ["/>", "></NextContinuationToken>", ">t</NextContinuationToken>"];
        let tokens = tokens.map(|end| format!("<NextContinuationToken{end}"));
        for element in
            ["a//b", "a/", "a/../b", "a&#x1;", "a&#0;", "a\tb"].map(format_contents).iter().chain(&tokens)
        {
            for prefix in ["", "\u{feff}"] {
                let body = prefix.to_owned() + &format_listing(element);
                assert_eq!(normalize_listing(body.as_bytes()), Some(format_listing("")), "{element}");
            }
        }
    }

    #[test]
    fn no_changed_byte_of_a_listing_removes_another_key() {
        let contents = "<Contents><Key>kept</Key></Contents>";
        let start =
            "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>é//&amp;</Key></Contents>";
        for (index, byte) in (0..start.len()).flat_map(|index| (0..=u8::MAX).map(move |byte| (index, byte))) {
            let mut body = format!("{start}{contents}</ListBucketResult>").into_bytes();
            body[index] = byte;
            assert!(
                normalize_listing(&body).is_none_or(|listing| listing.contains(contents)),
                "{index}: {byte}"
            );
        }
    }

    #[test]
    fn accepts_only_a_whole_listing_that_can_be_continued() {
        let contents = "<Contents><Key>a</Key></Contents>";
        let format_listing = |elements: &str| {
            let start =
                r#"<?xml version="1.0"?> <ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">"#;
            format!("{start}{contents}{elements}{contents}</ListBucketResult>")
        };
        let listing = format_listing("<IsTruncated>false</IsTruncated>");
        assert!(is_complete_listing(listing.as_bytes()));
        for length in 0..listing.len() {
            assert!(!is_complete_listing(&listing.as_bytes()[..length]), "{}", &listing[..length]);
        }
        for (elements, is_valid) in [
            ("", false),
            ("<IsTruncated>true</IsTruncated>", false),
            ("<IsTruncated>true</IsTruncated><NextContinuationToken/>", false),
            ("<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>", true),
        ] {
            assert_eq!(is_complete_listing(format_listing(elements).as_bytes()), is_valid, "{elements}");
        }
        for body in [ERROR, "<html><IsTruncated>false</IsTruncated></html>", "<DeleteResult/>", "OK"] {
            assert!(!is_complete_listing(body.as_bytes()), "{body}");
        }
    }

    #[test]
    fn parses_each_outcome_of_a_batch_delete() {
        let deleted = "<Deleted><Key>a</Key><DeleteMarker>true</DeleteMarker></Deleted>";
        assert_eq!(
            parse_delete_outcomes(format!("<DeleteResult>{deleted}{ERROR}</DeleteResult>").as_bytes()),
            [
                DeleteOutcome::Deleted { key: "a".into() },
                DeleteOutcome::Error { code: "InternalError".into() }
            ]
        );
        for body in ["<DeleteResult/>", ERROR, ""] {
            assert_eq!(parse_delete_outcomes(body.as_bytes()), [], "{body}");
        }
    }
}
