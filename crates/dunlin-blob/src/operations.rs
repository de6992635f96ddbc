//! The S3 operations. Each passes the gate before it reads or changes anything visible.
//!
//! A write is staged and synchronized before the gate, so the disk's latency overlaps the injected one.

use std::io::{self, Read};
use std::slice;
use std::sync::Arc;

use async_trait::async_trait;
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

use crate::BUCKET;
use crate::gate::Gate;
use crate::listing::ListQuery;
use crate::multipart::Uploads;
use crate::object_file::{ObjectAttributes, StagedObject};
use crate::statistics::{RequestKind, Statistics};
use crate::storage::{self, Storage, WriteCondition, convert_io_error, is_etag_match};
use crate::transfer::{create_body, run_blocking, stage_body};

pub(crate) struct Operations {
    pub(crate) storage: Arc<Storage>,
    pub(crate) gate: Arc<Gate>,
    pub(crate) statistics: Arc<Statistics>,
    pub(crate) uploads: Uploads,
}

/// Takes the attributes of a request input. The input types share field names but no trait.
macro_rules! take_attributes {
    ($input:ident) => {
        ObjectAttributes {
            content_type: $input.content_type.take(),
            content_encoding: $input.content_encoding.take().filter(|encoding| encoding != "aws-chunked"),
            user_metadata: $input.metadata.take().into_iter().flatten().collect(),
        }
    };
}

/// Checks the conditions of a GET or HEAD input, and returns its byte range and its output without a body.
macro_rules! describe_object {
    ($output:ident, $input:ident, $object:ident) => {{
        let record = &$object.record;
        let dates = (&$input.if_unmodified_since, &$input.if_modified_since);
        check_read_conditions(&$object, (&$input.if_match, &$input.if_none_match), dates)?;
        if $input.part_number.is_some() {
            return Err(s3_error!(NotImplemented, "partNumber is not supported on reads"));
        }
        let range = $input.range.map_or(Ok(0..record.byte_count), |range| range.check(record.byte_count))?;
        let format_range =
            |_| format!("bytes {}-{}/{}", range.start, range.end.saturating_sub(1), record.byte_count);
        let output = $output {
            accept_ranges: Some("bytes".into()),
            content_length: Some((range.end - range.start) as i64),
            content_range: $input.range.map(format_range),
            content_type: Some(
                record.attributes.content_type.as_deref().unwrap_or("binary/octet-stream").into(),
            ),
            content_encoding: record.attributes.content_encoding.clone(),
            e_tag: Some(ETag::Strong(record.etag.clone())),
            last_modified: Some(record.get_modification_time().into()),
            metadata: Some(record.attributes.user_metadata.clone().into_iter().collect()),
            ..Default::default()
        };
        (range, output)
    }};
}

fn check_read_conditions(
    object: &storage::Object,
    (if_match, if_none_match): (&Option<ETagCondition>, &Option<ETagCondition>),
    (if_unmodified_since, if_modified_since): (&Option<Timestamp>, &Option<Timestamp>),
) -> S3Result<()> {
    let modification_time = Timestamp::from(object.record.get_modification_time());
    // As in HTTP, an ETag takes precedence over a date.
    let is_unchanged = |etag: &Option<ETagCondition>, date: &Option<Timestamp>| {
        etag.as_ref()
            .map(|etag| is_etag_match(etag, object))
            .or(date.as_ref().map(|date| modification_time <= *date))
    };
    match (is_unchanged(if_match, if_unmodified_since), is_unchanged(if_none_match, if_modified_since)) {
        (Some(false), _) => Err(s3_error!(PreconditionFailed)),
        (_, Some(true)) => Err(s3_error!(NotModified)),
        _ => Ok(()),
    }
}

fn check_bucket(bucket: &str) -> S3Result<()> {
    if bucket == BUCKET {
        Ok(())
    } else {
        Err(s3_error!(NoSuchBucket, "the only bucket is [{BUCKET}], not [{bucket}]"))
    }
}

impl Operations {
    async fn admit_request<T: Sync>(
        &self,
        request: &S3Request<T>,
        kind: RequestKind,
        bucket: &str,
        keys: &[String],
    ) -> S3Result<()> {
        check_bucket(bucket)?;
        self.gate.admit_request(kind, keys, request.extensions.get().copied()).await
    }

    async fn commit_object(&self, staged: StagedObject, condition: WriteCondition) -> S3Result<Option<ETag>> {
        let (storage, etag) = (Arc::clone(&self.storage), ETag::Strong(staged.record.etag.clone()));
        run_blocking(move || storage.commit_object(staged, &condition)).await.map(|()| Some(etag))
    }

    async fn delete_keys(&self, keys: Vec<String>, if_match: Option<ETagCondition>) -> S3Result<()> {
        let storage = Arc::clone(&self.storage);
        run_blocking(move || storage.delete_objects(&keys, &WriteCondition { if_match, if_none_match: None }))
            .await
    }
}

/// Admits a request whose input has `bucket` and `key`.
macro_rules! admit_object_request {
    ($operations:ident, $request:ident, $kind:ident) => {
        $operations
            .admit_request(
                &$request,
                RequestKind::$kind,
                &$request.input.bucket,
                slice::from_ref(&$request.input.key),
            )
            .await?
    };
}

#[async_trait]
impl S3 for Operations {
    async fn list_buckets(
        &self,
        request: S3Request<ListBucketsInput>,
    ) -> S3Result<S3Response<ListBucketsOutput>> {
        self.admit_request(&request, RequestKind::List, BUCKET, &[]).await?;
        let bucket = Bucket {
            name: Some(BUCKET.into()),
            creation_date: Some(Timestamp::default()),
            ..Default::default()
        };
        Ok(S3Response::new(ListBucketsOutput { buckets: Some(vec![bucket]), ..Default::default() }))
    }

    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> S3Result<S3Response<CreateBucketOutput>> {
        self.admit_request(&request, RequestKind::Put, &request.input.bucket, &[]).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        self.admit_request(&request, RequestKind::Head, &request.input.bucket, &[]).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> S3Result<S3Response<GetBucketLocationOutput>> {
        self.admit_request(&request, RequestKind::Get, &request.input.bucket, &[]).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> S3Result<S3Response<GetObjectOutput>> {
        admit_object_request!(self, request, Get);
        let (storage, statistics, input) =
            (Arc::clone(&self.storage), Arc::clone(&self.statistics), request.input);
        run_blocking(move || {
            let (object, file) = storage.open_object(&input.key)?;
            let (range, output) = describe_object!(GetObjectOutput, input, object);
            statistics.record_read(&object, range.clone());
            Ok(S3Response::new(GetObjectOutput { body: Some(create_body(file, range)?), ..output }))
        })
        .await
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        admit_object_request!(self, request, Head);
        let input = request.input;
        let object = self.storage.get_readable_object(&input.key)?;
        Ok(S3Response::new(describe_object!(HeadObjectOutput, input, object).1))
    }

    async fn put_object(
        &self,
        mut request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let input = &mut request.input;
        let (key, body, attributes) = (input.key.clone(), input.body.take(), take_attributes!(input));
        let condition =
            WriteCondition { if_match: input.if_match.take(), if_none_match: input.if_none_match.take() };
        let body = stage_body(self.storage.create_staged_file(), body, &request, &self.gate).await?;
        let finish_object =
            move || body.file.finish_object(key, hex::encode(body.md5), attributes).map_err(convert_io_error);
        let staged = run_blocking(finish_object).await?;
        admit_object_request!(self, request, Put);
        let byte_count = staged.record.byte_count;
        let e_tag = self.commit_object(staged, condition).await?;
        self.statistics.record_written_bytes(byte_count);
        Ok(S3Response::new(PutObjectOutput { e_tag, ..Default::default() }))
    }

    async fn copy_object(
        &self,
        request: S3Request<CopyObjectInput>,
    ) -> S3Result<S3Response<CopyObjectOutput>> {
        admit_object_request!(self, request, Put);
        if request.headers.contains_key("if-match") || request.headers.contains_key("if-none-match") {
            return Err(s3_error!(NotImplemented, "a copy cannot have a condition on its destination"));
        }
        let (storage, mut input) = (Arc::clone(&self.storage), request.input);
        let staged = run_blocking(move || {
            let CopySource::Bucket { bucket, key, .. } = &input.copy_source else {
                return Err(s3_error!(NotImplemented));
            };
            check_bucket(bucket)?;
            let (source, source_file) = storage.open_object(key)?;
            let etags = (&input.copy_source_if_match, &input.copy_source_if_none_match);
            let dates = (&input.copy_source_if_unmodified_since, &input.copy_source_if_modified_since);
            check_read_conditions(&source, etags, dates).map_err(|_| s3_error!(PreconditionFailed))?;
            let attributes = match &input.metadata_directive {
                Some(directive) if directive.as_str() == MetadataDirective::REPLACE => {
                    take_attributes!(input)
                }
                _ => source.record.attributes.clone(),
            };
            let file = storage.create_staged_file();
            file.open_for_append()
                .and_then(|mut output| io::copy(&mut source_file.take(source.record.byte_count), &mut output))
                .and_then(|_| file.finish_object(input.key, source.record.etag.clone(), attributes))
                .map_err(convert_io_error)
        })
        .await?;
        let last_modified = Some(staged.record.get_modification_time().into());
        let e_tag = self.commit_object(staged, WriteCondition::default()).await?;
        let copy_object_result = Some(CopyObjectResult { e_tag, last_modified, ..Default::default() });
        Ok(S3Response::new(CopyObjectOutput { copy_object_result, ..Default::default() }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        admit_object_request!(self, request, Delete);
        self.delete_keys(vec![request.input.key], request.input.if_match).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let delete = &request.input.delete;
        if delete.objects.len() > dunlin_store::MAX_KEYS_PER_REQUEST {
            return Err(s3_error!(
                MalformedXML,
                "the request has {} keys; the limit is 1000",
                delete.objects.len()
            ));
        }
        if delete.objects.iter().any(|object| object.e_tag.is_some()) {
            return Err(s3_error!(NotImplemented, "a batch delete cannot have ETag conditions"));
        }
        let keys: Vec<_> = delete.objects.iter().map(|object| object.key.clone()).collect();
        self.admit_request(&request, RequestKind::Delete, &request.input.bucket, &keys).await?;
        self.delete_keys(keys.clone(), None).await?;
        let deleted = keys.into_iter().map(|key| DeletedObject { key: Some(key), ..Default::default() });
        let deleted = (delete.quiet != Some(true)).then(|| deleted.collect());
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> S3Result<S3Response<ListObjectsOutput>> {
        let input = &request.input;
        let query = ListQuery {
            prefix: input.prefix.clone().unwrap_or_default(),
            delimiter: input.delimiter.clone(),
            start_after: input.marker.clone(),
            max_keys: input.max_keys,
            is_url_encoded: input.encoding_type.is_some(),
        };
        self.admit_request(&request, RequestKind::List, &input.bucket, slice::from_ref(&query.prefix))
            .await?;
        let listing = query.list_page(&self.storage.get_index())?;
        Ok(S3Response::new(ListObjectsOutput {
            name: Some(BUCKET.into()),
            prefix: Some(query.encode_key(&query.prefix)),
            delimiter: query.delimiter.as_ref().map(|delimiter| query.encode_key(delimiter)),
            marker: input.marker.as_ref().map(|marker| query.encode_key(marker)),
            max_keys: Some(query.get_max_keys()),
            encoding_type: input.encoding_type.clone(),
            is_truncated: Some(listing.next_marker.is_some()),
            next_marker: listing.next_marker.map(|marker| query.encode_key(&marker)),
            contents: Some(listing.objects),
            common_prefixes: Some(listing.common_prefixes),
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = &request.input;
        let decode_token = |token| {
            let marker = hex::decode(token).ok().and_then(|bytes| String::from_utf8(bytes).ok());
            marker.ok_or_else(|| s3_error!(InvalidArgument, "continuation-token is invalid"))
        };
        let query = ListQuery {
            prefix: input.prefix.clone().unwrap_or_default(),
            delimiter: input.delimiter.clone(),
            start_after: input
                .continuation_token
                .as_ref()
                .map(decode_token)
                .transpose()?
                .or(input.start_after.clone()),
            max_keys: input.max_keys,
            is_url_encoded: input.encoding_type.is_some(),
        };
        self.admit_request(&request, RequestKind::List, &input.bucket, slice::from_ref(&query.prefix))
            .await?;
        let listing = query.list_page(&self.storage.get_index())?;
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(BUCKET.into()),
            prefix: Some(query.encode_key(&query.prefix)),
            delimiter: query.delimiter.as_ref().map(|delimiter| query.encode_key(delimiter)),
            start_after: input.start_after.as_ref().map(|key| query.encode_key(key)),
            continuation_token: input.continuation_token.clone(),
            max_keys: Some(query.get_max_keys()),
            key_count: Some(listing.key_count),
            encoding_type: input.encoding_type.clone(),
            is_truncated: Some(listing.next_marker.is_some()),
            next_continuation_token: listing.next_marker.map(hex::encode),
            contents: Some(listing.objects),
            common_prefixes: Some(listing.common_prefixes),
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> S3Result<S3Response<CreateMultipartUploadOutput>> {
        admit_object_request!(self, request, Put);
        let mut input = request.input;
        let upload_id = Some(self.uploads.create_upload(input.key.clone(), take_attributes!(input))?);
        let (bucket, key) = (Some(input.bucket), Some(input.key));
        Ok(S3Response::new(CreateMultipartUploadOutput { bucket, key, upload_id, ..Default::default() }))
    }

    async fn upload_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> S3Result<S3Response<UploadPartOutput>> {
        let body =
            stage_body(self.storage.create_staged_file(), request.input.body.take(), &request, &self.gate)
                .await?;
        admit_object_request!(self, request, Put);
        let (input, byte_count, e_tag) =
            (request.input, body.byte_count, Some(ETag::Strong(hex::encode(body.md5))));
        self.uploads.add_part(&input.upload_id, &input.key, input.part_number, body)?;
        self.statistics.record_written_bytes(byte_count);
        Ok(S3Response::new(UploadPartOutput { e_tag, ..Default::default() }))
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> S3Result<S3Response<ListPartsOutput>> {
        admit_object_request!(self, request, List);
        let input = request.input;
        let upload = self.uploads.get_upload(&input.upload_id, &input.key)?;
        let mut remaining_parts =
            upload.parts.range(input.part_number_marker.unwrap_or(0).saturating_add(1)..);
        let page = remaining_parts.by_ref().take(input.max_parts.unwrap_or(1000).clamp(1, 1000) as usize);
        let parts: Vec<_> = page
            .map(|(number, part)| Part {
                part_number: Some(*number),
                size: Some(part.byte_count as i64),
                e_tag: Some(ETag::Strong(hex::encode(part.md5))),
                ..Default::default()
            })
            .collect();
        Ok(S3Response::new(ListPartsOutput {
            is_truncated: Some(remaining_parts.next().is_some()),
            next_part_number_marker: parts.last().and_then(|part| part.part_number),
            parts: Some(parts),
            ..Default::default()
        }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> S3Result<S3Response<CompleteMultipartUploadOutput>> {
        admit_object_request!(self, request, Put);
        let input = request.input;
        let (upload, file) =
            (self.uploads.get_upload(&input.upload_id, &input.key)?, self.storage.create_staged_file());
        let parts = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let staged = run_blocking(move || upload.assemble_object(&parts, file)).await?;
        let condition = WriteCondition { if_match: input.if_match, if_none_match: input.if_none_match };
        let e_tag = self.commit_object(staged, condition).await?;
        self.uploads.remove_upload(&input.upload_id);
        let (bucket, key) = (Some(input.bucket), Some(input.key));
        Ok(S3Response::new(CompleteMultipartUploadOutput { bucket, key, e_tag, ..Default::default() }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> S3Result<S3Response<AbortMultipartUploadOutput>> {
        admit_object_request!(self, request, Delete);
        self.uploads.get_upload(&request.input.upload_id, &request.input.key)?;
        self.uploads.remove_upload(&request.input.upload_id);
        Ok(S3Response::new(Default::default()))
    }
}
