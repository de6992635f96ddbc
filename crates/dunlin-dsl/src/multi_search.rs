//! The NDJSON body of `_msearch`: pairs of a header line and a search line.

use std::ops::Range;

use dunlin_core::{Result, format_error};

use crate::json::{Json, Node, trim_body};
use crate::parameters::Parameters;

const MAX_SEARCH_COUNT: usize = 1_024;

#[derive(Debug)]
pub struct MultiSearchItem {
    /// The header's `index`, with commas between several names. `None` means the URL's.
    pub index: Option<String>,
    /// The URL's parameters, followed by the header's other members, such as `ignore_unavailable`.
    pub parameters: Vec<(String, String)>,
    /// The search's line in the body. A parsed search can be a thousand times larger, so each is parsed when it runs.
    pub line_range: Range<usize>,
}

/// Accepts CRLF, a byte order mark and a missing final newline. As in Elasticsearch, a blank line can be a
/// header; it is one when the next line is not itself a header.
pub fn parse_multi_search(body: &[u8], parameters: &Parameters) -> Result<Vec<MultiSearchItem>> {
    let mut items = Vec::new();
    let mut lines = body.split(|&byte| byte == b'\n').map(trim_body).zip(1_usize..);
    let mut follows_blank_line = false;
    while let Some((line, line_number)) = lines.next() {
        if line.is_empty() {
            follows_blank_line = true;
            continue;
        }
        if items.len() == MAX_SEARCH_COUNT {
            return Err(format_error!(
                LimitExceeded,
                "[_msearch] has more than the limit of {MAX_SEARCH_COUNT} searches"
            ));
        }
        let mut parameters = parameters.to_vec();
        let (index, search_line) = match read_header(line, &mut parameters) {
            Ok(index) => match lines.find(|(line, _)| !line.is_empty()) {
                Some((search_line, _)) => (index, search_line),
                None if follows_blank_line && line == b"{}" => (None, line),
                None => {
                    return Err(format_error!(
                        Parsing,
                        "the [_msearch] header on line {line_number} has no search after it"
                    ));
                }
            },
            Err(_) if follows_blank_line => (None, line),
            Err(error) => {
                return Err(error.add_context(format_args!("the [_msearch] header on line {line_number}")));
            }
        };
        follows_blank_line = false;
        let start = search_line.as_ptr().addr() - body.as_ptr().addr();
        items.push(MultiSearchItem { index, line_range: start..start + search_line.len(), parameters });
    }
    if items.is_empty() {
        return Err(format_error!(InvalidArgument, "[_msearch] has no searches"));
    }
    Ok(items)
}

fn read_header(line: &[u8], parameters: &mut Vec<(String, String)>) -> Result<Option<String>> {
    const HEADER_KEYS: [&str; 11] = [
        "search_type",
        "request_cache",
        "preference",
        "routing",
        "ignore_unavailable",
        "allow_no_indices",
        "expand_wildcards",
        "ignore_throttled",
        "allow_partial_search_results",
        "ccs_minimize_roundtrips",
        "wait_for_writes",
    ];
    let read_list = |node: Node| Ok(node.read_strings()?.join(","));
    Node::from_root(&Json::parse(line)?).read_object_with(|header| {
        header.ignore_keys(&["type", "types"]);
        for key in HEADER_KEYS {
            parameters.extend(header.take_value(key, read_list)?.map(|value| (key.to_owned(), value)));
        }
        let index = header.take_node("index").or_else(|| header.take_node("indices"));
        Ok(index.map(read_list).transpose()?.filter(|index| !index.is_empty()))
    })
}
