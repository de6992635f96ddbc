//! The checksum of an upload, which makes the store refuse a body that has changed in transit, and often becomes its ETag.
//!
//! It is `Content-MD5`, since SeaweedFS ignores the `x-amz-checksum-*` headers. S3 requires that header to be signed, and
//! `object_store` cannot set it, so the transport adds it and signs the request again.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use http::HeaderValue;
use http::header::AUTHORIZATION;
use md5::{Digest, Md5};
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::HttpRequest;

use crate::StoredObject;

/// Hashed without yielding to other tasks, in about half a millisecond.
const HASH_STEP_BYTES: usize = 256 << 10;

/// A request extension.
#[derive(Clone)]
pub(crate) struct UploadChecksum {
    pub(crate) content_md5: String,
    pub(crate) credentials: AwsCredentialProvider,
    pub(crate) region: String,
}

pub(crate) async fn compute_content_md5(body: &[Bytes]) -> String {
    BASE64_STANDARD.encode(compute_md5(body).await)
}

async fn compute_md5(body: &[Bytes]) -> [u8; 16] {
    let (mut hasher, mut step_byte_count) = (Md5::new(), 0);
    for chunk in body.iter().flat_map(|part| part.chunks(HASH_STEP_BYTES)) {
        if step_byte_count >= HASH_STEP_BYTES {
            step_byte_count = 0;
            tokio::task::yield_now().await;
        }
        hasher.update(chunk);
        step_byte_count += chunk.len();
    }
    hasher.finalize().into()
}

impl StoredObject {
    /// As `md5sum` prints it.
    pub async fn format_md5(&self) -> String {
        format!("{:032x}", u128::from_be_bytes(compute_md5(std::slice::from_ref(&self.bytes)).await))
    }

    /// Whether `etag` proves that `bytes` is the whole object as it was uploaded. It never does if the store's ETag
    /// is not an MD5, as with SSE-KMS or after a multipart upload.
    pub async fn matches_etag(&self) -> bool {
        self.format_md5().await.eq_ignore_ascii_case(self.etag.0.trim_matches('"'))
            || self.etag == crate::memory::compute_etag(&self.bytes)
    }
}

impl UploadChecksum {
    pub(crate) async fn add_to_request(
        self,
        request: &mut HttpRequest,
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        request.headers_mut().insert("content-md5", HeaderValue::try_from(self.content_md5)?);
        if request.headers_mut().remove(AUTHORIZATION).is_some() {
            let credential = self.credentials.get_credential().await?;
            AwsAuthorizer::new(&credential, "s3", &self.region)
                .with_sign_payload(false)
                .try_authorize(request, None)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::StaticCredentialProvider;
    use object_store::aws::AwsCredential;
    use object_store::client::HttpRequestBody;

    use super::*;

    #[tokio::test]
    async fn object_matches_only_the_md5_of_its_bytes() {
        for (text, etag, expected) in [
            ("a", "\"0cc175b9c0f1b6a831c399e269772661\"", true),
            ("a", "0CC175B9C0F1B6A831C399E269772661", true),
            ("b", "\"0cc175b9c0f1b6a831c399e269772661\"", false),
            ("a", "\"0cc175b9c0f1b6a831c399e269772661-1\"", false),
        ] {
            let (bytes, etag) = (Bytes::from(text), crate::ETag(etag.into()));
            let object = StoredObject { bytes, etag, last_modified: 0 };
            assert_eq!(object.matches_etag().await, expected, "{object:?}");
        }
    }

    #[tokio::test]
    async fn signature_covers_the_checksum_of_all_parts() {
        let body = [Bytes::from_static(b"a"), Bytes::from(vec![b'a'; 999_999])];
        let credential = AwsCredential { key_id: "id".into(), secret_key: "secret".into(), token: None };
        let checksum = UploadChecksum {
            content_md5: compute_content_md5(&body).await,
            credentials: Arc::new(StaticCredentialProvider::new(credential)),
            region: "eu-west-2".into(),
        };
        let builder = http::Request::put("http://127.0.0.1:9/bucket/key").header(AUTHORIZATION, "outdated");
        let mut request = builder.body(HttpRequestBody::empty()).unwrap();
        checksum.add_to_request(&mut request).await.unwrap();
        assert_eq!(request.headers()["content-md5"], "dwfWrk4CfHDuoqk1wilvIQ==");
        let authorization = request.headers()[AUTHORIZATION].to_str().unwrap();
        assert!(authorization.contains("/eu-west-2/s3/aws4_request, SignedHeaders=content-md5;host;"));
    }
}
