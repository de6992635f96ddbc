//! Serves the web page in `web/`. Its files are public and hold no data: the page calls the API with the
//! user's credentials.

use dunlin_core::{Result, format_error};

use crate::transport::{Reply, Request};

pub(crate) const HTML: &str = "text/html; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// No inline code and no other origin. Trusted Types make the browser refuse any string as markup.
pub(crate) const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! embed_assets {
    ($($content_type:expr => $($name:literal),+;)+) => {
        &[$($(($name, $content_type, include_str!(concat!("../web/", $name)))),+),+]
    };
}

/// The name, content type and content of each file.
static ASSETS: &[(&str, &str, &str)] = embed_assets! {
    HTML => "index.html";
    "text/css; charset=utf-8" => "style.css";
    "application/json" => "hint_rules.json";
    "image/svg+xml" => "icon.svg";
    JAVASCRIPT => "analysis.js", "api.js", "banner.js", "chart.js", "cluster.js", "dom.js", "esql.js",
        "esql_chart.js", "esql_syntax.js", "explorer.js", "export.js", "fields.js", "format.js", "hints.js",
        "histogram.js", "levels.js", "lines.js", "main.js", "patterns.js", "progress.js", "results.js",
        "search.js", "state.js", "surrounding.js";
};

pub(crate) async fn serve_asset(request: &Request<'_>) -> Result<Reply> {
    request.api.get_clients()?;
    let name = request.name.unwrap_or("index.html");
    let (_, content_type, content) = ASSETS
        .iter()
        .find(|asset| asset.0 == name)
        .ok_or_else(|| format_error!(NotFound, "the web page has no file [{name}]"))?;
    Ok(Reply::from_bytes(content_type, content.as_bytes().to_vec()))
}
