//! Refuses `AWS_*` variables that `object_store` accepts, but with which every request fails or goes to another bucket.

use dunlin_core::{Result, format_error};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use url::Url;

/// No error includes the value of a variable, which may be a secret.
pub(crate) fn check_aws_variables(builder: &AmazonS3Builder, bucket: &str) -> Result<()> {
    use AmazonS3ConfigKey::*;
    let get_variable =
        |key: AmazonS3ConfigKey| Some((key.as_ref().to_uppercase(), builder.get_config_value(&key)?));
    for (name, value) in [AccessKeyId, SecretAccessKey, Token, Region, Endpoint, S3Endpoint]
        .into_iter()
        .filter_map(get_variable)
    {
        if value.contains(char::is_control) {
            return Err(format_error!(
                InvalidArgument,
                "{name} contains a line break or another control character"
            ));
        }
    }
    let Some((name, endpoint)) = get_variable(S3Endpoint).or_else(|| get_variable(Endpoint)) else {
        return Ok(());
    };
    let url = Url::parse(&endpoint)
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https") && !endpoint.contains(' '));
    let Some(url) = url else {
        return Err(format_error!(
            InvalidArgument,
            "{name} must be a URL such as https://HOST:PORT, or unset"
        ));
    };
    let is_virtual_hosted = get_variable(VirtualHostedStyleRequest)
        .is_some_and(|(_, value)| matches!(&*value.to_lowercase(), "1" | "true" | "on" | "yes" | "y"));
    let has_bucket = url.host_str().is_some_and(|host| host.starts_with(&format!("{bucket}.")))
        || url.path().trim_matches('/') == bucket;
    if is_virtual_hosted && !has_bucket {
        return Err(format_error!(
            InvalidArgument,
            "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST, {name} selects the bucket, so it must be https://{bucket}.HOST"
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_each_unusable_variable() {
        for (name, value, is_virtual_hosted, is_valid) in [
            ("AWS_ENDPOINT", "http://localhost:9000", false, true),
            ("AWS_ENDPOINT", "http://logs.localhost:9000", true, true),
            ("AWS_ENDPOINT", "http://localhost:9000/logs", true, true),
            ("AWS_REGION", "us-east-1", true, true),
            ("AWS_ENDPOINT", "http://localhost:9000", true, false),
            ("AWS_ENDPOINT_URL_S3", "http://logs2.localhost:9000", true, false),
            ("AWS_ENDPOINT", "localhost:9000", false, false),
            ("AWS_ENDPOINT", "", false, false),
            ("AWS_ACCESS_KEY_ID", "key\n", false, false),
            ("AWS_SECRET_ACCESS_KEY", "secret\n", false, false),
        ] {
            let builder = AmazonS3Builder::new()
                .with_virtual_hosted_style_request(is_virtual_hosted)
                .with_config(name.to_lowercase().parse().unwrap(), value);
            match check_aws_variables(&builder, "logs") {
                Ok(()) => assert!(is_valid, "{name}={value}"),
                Err(error) => assert!(!is_valid && error.message.contains(name), "{name}={value}: {error}"),
            }
        }
    }
}
