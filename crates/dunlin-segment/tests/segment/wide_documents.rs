//! Documents whose field names are unbounded.

use dunlin_core::limits::MAX_DOCUMENT_FIELD_COUNT;
use dunlin_core::{Epoch, ErrorKind, SegmentId, SequenceNumber};
use dunlin_schema::Mapping;
use dunlin_segment::{InputRow, build_segments, hash_client_id, validate_document};

#[test]
fn divides_rows_with_ids_as_keys_into_segments_with_bounded_fields() {
    let prefix = "é".repeat(500);
    let documents: Vec<_> = (0..12_000)
        .map(|id| (id.to_string(), format!(r#"{{"{prefix}":{{"{id}":{{"è":{id},"é":"x"}}}}}}"#)))
        .collect();
    let rows = (0..).zip(&documents).map(|(number, (id, source))| InputRow {
        timestamp: number as i64 / 5_000,
        sequence: SequenceNumber(number),
        epoch: Epoch(1),
        version: 1,
        client_id: (number % 3 == 0).then_some(id.as_str()),
        source: source.as_bytes(),
    });
    let rows: Vec<_> = rows.collect();
    let kinds = dunlin_schema::FieldKinds::get_empty();
    let novel_rows = &mut dunlin_segment::NovelRows::new(&kinds);
    let segments =
        build_segments(SegmentId::default, &Mapping::default(), &rows, novel_rows, Default::default())
            .unwrap();
    assert!(segments.len() > 1);
    let mut remaining_rows = &rows[..];
    for (segment, hashes) in segments {
        let (reader, row_count) = (segment.open_reader().unwrap(), segment.summary.row_count);
        let expected_rows = remaining_rows.split_off(..row_count as usize).unwrap();
        assert!(segment.summary.footer.length < row_count * 100);
        assert!(expected_rows.iter().filter_map(|row| row.client_id).map(hash_client_id).eq(hashes));
        let fetched_rows = reader.fetch_rows(&segment.bytes, &Vec::from_iter(0..row_count)).unwrap();
        for (fetched, expected) in fetched_rows.iter().zip(expected_rows) {
            assert_eq!(fetched.source, expected.source);
            assert_eq!(reader.find_columns(&format!("{prefix}.{}.é", expected.sequence.0)).count(), 1);
        }
    }
    assert!(remaining_rows.is_empty());
}

#[test]
fn limits_the_distinct_fields_of_one_document() {
    let validate_members = |key: &str, member_count: usize, format_member: &dyn Fn(usize) -> String| {
        let members = (0..member_count).map(format_member).collect::<Vec<_>>().join(",");
        validate_document(format!(r#"{{"{key}":[{members}]}}"#).as_bytes()).map_err(|error| error.kind)
    };
    let format_distinct = |index| format!(r#"{{"{index}":1}}"#);
    let format_nested = |index| format!(r#"{{"{index}":{}{}}}"#, "[".repeat(100), "]".repeat(100));
    let refusal = Err(ErrorKind::LimitExceeded);
    assert_eq!(validate_members("a", MAX_DOCUMENT_FIELD_COUNT - 1, &format_distinct), Ok(None));
    assert_eq!(validate_members("a", MAX_DOCUMENT_FIELD_COUNT, &format_distinct), refusal);
    assert_eq!(validate_members("a", MAX_DOCUMENT_FIELD_COUNT, &|_| r#"{"b":[[1]]}"#.into()), Ok(None));
    assert_eq!(validate_members(&"a".repeat(300), 200_000, &format_distinct), refusal);
    assert_eq!(validate_members("a", 3_000, &format_nested), refusal);
}
