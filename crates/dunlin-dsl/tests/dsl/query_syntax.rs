//! The syntax of `query_string` and `simple_query_string`.

use dunlin_core::{ErrorKind, Result};
use dunlin_query::{Predicate, Query, RangeBound};
use serde_json::{Value, json};

use crate::parse_body;

/// Lucene's notation, with the kind of a pattern before it.
fn describe_query(query: &Query) -> String {
    let field_query = match query {
        Query::Bool(query) => {
            let groups = [("+", &query.must), ("", &query.should), ("-", &query.must_not)];
            let clauses = groups.iter().flat_map(|(sign, clauses)| {
                clauses.iter().map(move |clause| format!("{sign}{}", describe_query(clause)))
            });
            return format!("({})", clauses.collect::<Vec<_>>().join(" "));
        }
        Query::Boost { query, boost } => return format!("{}^{boost}", describe_query(query)),
        Query::Field(field_query) => field_query,
        other => return format!("{other:?}"),
    };
    let describe_bound = |bound: &Option<RangeBound>, operator: &str| {
        bound.as_ref().map_or(String::new(), |bound| {
            format!("{operator}{}{}", if bound.is_inclusive { "=" } else { "" }, bound.value.text)
        })
    };
    let predicate = match &field_query.predicate {
        Predicate::Match(options) => format!("'{}'", options.value.text),
        Predicate::Phrase { value, slop, .. } => format!("phrase({},{slop})", value.text),
        Predicate::Prefix { prefix, .. } => format!("prefix({prefix})"),
        Predicate::Wildcard { pattern, .. } => format!("wildcard({pattern})"),
        Predicate::Regexp { pattern, .. } => format!("regexp({pattern})"),
        Predicate::Fuzzy { term, fuzziness, .. } => format!("fuzzy({term},{})", fuzziness.one_edit_length),
        Predicate::Range { lower, upper } => describe_bound(lower, ">") + &describe_bound(upper, "<"),
        other => format!("{other:?}"),
    };
    match field_query.fields[0].pattern.as_str() {
        "*" | dunlin_query::DEFAULT_FIELDS_PATTERN => predicate,
        field => format!("{field}:{predicate}"),
    }
}

fn parse_and_describe(query: Value) -> Result<String> {
    Ok(describe_query(&parse_body(&json!({"query": query}), "")?.request.query))
}

#[test]
fn parses_lucene_syntax() {
    for (text, expected) in [
        ("card declined", "'card declined'"),
        ("a b OR c", "('a' 'b' 'c')"),
        ("a OR b AND c", "(+'b' +'c' 'a')"),
        ("a && !b || c", "(+'a' 'c' -'b')"),
        (r#"level:"error" AND -service:"cron""#, "(+level:phrase(error,0) -service:phrase(cron,0))"),
        ("NOT stack:*", "(-stack:Exists)"),
        ("_exists_:a.b", "a.b:Exists"),
        ("*", "MatchAll"),
        ("*:*", "MatchAll"),
        ("  ", "MatchNone"),
        (r"shop\:\:db*", "prefix(shop::db)"),
        (r"app:*wor?er\*", r"app:wildcard(*wor?er\*)"),
        (r"labels.\*:x", "labels.*:'x'"),
        (r"path:/a\/b.+/", r"path:regexp(a\/b.+)"),
        ("eror~ eror~1^2", "(fuzzy(eror,3) fuzzy(eror,0)^2)"),
        (r#""a \"b\""~3"#, r#"phrase(a "b",3)"#),
        ("n:-1.5 -2", "(n:'-1.5' -'2')"),
        ("n:[-1 TO 5}", "n:>=-1<5"),
        (r#"t:{"2026-01-02 03" TO *]"#, "t:>2026-01-02 03"),
        ("n:(>=10 AND <20)^3", "(+n:>=10 +n:<20)^3"),
        (r#"t:>"2026-01-02T03:04""#, "t:>2026-01-02T03:04"),
        ("pay-api a&&b", "'pay-api a&&b'"),
        (r"\u00e9\ud83d\ude00 ANDROID", "'é😀 ANDROID'"),
    ] {
        assert_eq!(
            parse_and_describe(json!({"query_string": {"query": text}})).as_deref(),
            Ok(expected),
            "{text}"
        );
    }
    let conjunction = json!({"query_string": {"query": "x:1 y:2 OR z:3", "default_operator": "and"}});
    assert_eq!(parse_and_describe(conjunction).unwrap(), "(+x:'1' y:'2' z:'3')");
}

#[test]
fn names_lucene_syntax_errors() {
    for (text, expected) in [
        ("a AND", "at the end"),
        ("(a", "expected [)]"),
        ("a)", "at offset 1"),
        ("\"a", "no closing quote"),
        ("GET /health", "no closing slash"),
        ("[ERROR] a", "expected a range"),
        ("time:03:04", "unexpected [:] at offset 7"),
        ("a~0.5", "[fuzziness]"),
    ] {
        let message = parse_and_describe(json!({"query_string": {"query": text}})).unwrap_err().message;
        assert!(message.contains(expected) && message.contains("[query.query_string.query]"), "{message}");
    }
}

#[test]
fn parses_simple_syntax() {
    for (text, expected) in [
        ("a b + c", "(+('a' 'b') +'c')"),
        ("a + (b | c*) -d", "((+'a' +('b' prefix(c))) (MatchAll -'d'))"),
        (r#""a b"~2 c~1 d\*"#, "(phrase(a b,2) fuzzy(c,0) 'd*')"),
        (r#"+ (a "b ) --c-d"#, "(('a' 'b') 'c-d')"),
        ("() | \"\"", "MatchNone"),
    ] {
        assert_eq!(
            parse_and_describe(json!({"simple_query_string": {"query": text}})).as_deref(),
            Ok(expected),
            "{text}"
        );
    }
    let flagged = json!({"simple_query_string": {"query": "a b|-c*", "flags": "OR"}});
    assert_eq!(parse_and_describe(flagged).unwrap(), "('a b' '-c*')");
}

#[test]
fn refuses_deep_and_long_query_strings() {
    let nested = format!("{}a{}", "(".repeat(10_000), ")".repeat(10_000));
    for (name, text) in [
        ("query_string", nested.clone()),
        ("query_string", "f:a ".repeat(5_000)),
        ("query_string", "a ".repeat(100_000)),
        ("simple_query_string", nested),
        ("simple_query_string", "(".repeat(10_000)),
        ("simple_query_string", "a+b|".repeat(1_000)),
    ] {
        let error = parse_and_describe(json!({name: {"query": text}})).unwrap_err();
        assert_eq!(error.kind, ErrorKind::LimitExceeded, "{error}");
    }
}

#[test]
fn stored_alias_filter_keeps_exists_pattern() {
    let parse_filter = |text: &str| {
        let filter = serde_json::json!({"query_string": {"query": text}});
        dunlin_dsl::parse_query(filter.to_string().as_bytes(), 0).unwrap()
    };
    assert_eq!(parse_filter("NOT _exists_:v*"), parse_filter(r"NOT _exists_:v\*"));
}
