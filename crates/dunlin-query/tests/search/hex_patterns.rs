//! Infix patterns on dictionaries of hexadecimal ids, compared with a search of each id.

use dunlin_query::*;
use dunlin_schema::Mapping;
use dunlin_segment::GroupLimits;
use fastrand::Rng;
use serde_json::json;

use crate::harness::*;

#[test]
fn infix_patterns_match_the_ids_that_contain_them() {
    let random = &mut Rng::with_seed(1);
    for has_dashes in [false, true] {
        let separator = if has_dashes { "-" } else { "" };
        let ids = Vec::from_iter(
            (0..1_500).map(|_| format!("{:08x}{separator}{:04x}", random.u32(..), random.u16(..))),
        );
        let create_document = |(sequence, id)| Document::new(START_TIME, 0, sequence, &json!({"id": id}));
        let documents = Vec::from_iter((1..).zip(&ids).map(create_document));
        let segments =
            [Segment::build(0, &Mapping::default(), documents.iter().collect(), GroupLimits::default())];
        for _ in 0..200 {
            // Some substrings span the end of one id and the start of another.
            let text =
                format!("{}{}", ids[random.usize(..ids.len())], random.choice(["0a1", "g", " 0"]).unwrap());
            let start = random.usize(..text.len());
            let substring = &text[start..text.len().min(start + random.usize(1..7))];
            for field in ["id", "id.keyword"].into_iter().skip(usize::from(substring.contains(['-', ' ']))) {
                let predicate = Predicate::Wildcard {
                    pattern: format!("*{substring}*"),
                    case_mode: CaseMode::Normalized,
                };
                let request = SearchRequest {
                    query: Query::from_predicate(field, predicate),
                    ..SearchRequest::default()
                };
                let result =
                    run_search(&request, &Mapping::default(), &segments, &mut Access::Plain).unwrap();
                let expected = ids.iter().filter(|id| id.contains(substring)).count();
                assert_eq!(result.total.unwrap().value, expected as u64, "{field}:*{substring}*");
            }
        }
    }
}
