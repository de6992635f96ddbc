//! Checks the body of a successful listing or batch delete before `object_store` parses it.
//!
//! S3 can answer 200 with another document. `object_store` reads any XML as an empty last page of a listing, ignores
//! `IsTruncated`, and panics if a batch delete reports an error for a key that it did not send.

use serde::Deserialize;
use serde::de::IgnoredAny;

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

#[derive(Deserialize)]
enum DeleteOutcome {
    Deleted(IgnoredAny),
}

pub(crate) fn is_complete_listing(body: &[u8]) -> bool {
    matches!(
        quick_xml::de::from_reader(body),
        Ok(Document::ListBucketResult { is_truncated, next_continuation_token })
            if !is_truncated || !next_continuation_token.is_empty()
    )
}

pub(crate) fn is_successful_deletion(body: &[u8]) -> bool {
    matches!(quick_xml::de::from_reader(body), Ok(Document::DeleteResult { outcomes }) if !outcomes.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ERROR: &str = "<Error><Key>other</Key><Code>InternalError</Code><Message>Retry.</Message></Error>";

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
    fn accepts_only_a_batch_delete_without_errors() {
        let deleted = "<Deleted><Key>a</Key><DeleteMarker>true</DeleteMarker></Deleted>";
        assert!(is_successful_deletion(
            format!("<DeleteResult>{deleted}{deleted}</DeleteResult>").as_bytes()
        ));
        for body in [&format!("<DeleteResult>{deleted}{ERROR}</DeleteResult>"), "<DeleteResult/>", ERROR, ""]
        {
            assert!(!is_successful_deletion(body.as_bytes()), "{body}");
        }
    }
}
