//! Damaged bytes fail verification, and reading them anyway never panics.

use dunlin_core::{ErrorKind, TimeRange};
use dunlin_schema::Mapping;
use dunlin_segment::{
    Bitmap, BuiltSegment, ChunkSource, FilterProbe, GroupLimits, MergeInput, ReadResult, RowGroup,
    SegmentReader, TokenMatcher, merge_segments_with_limits, verify_chunk, verify_segment,
};

use crate::generator::{Generator, build_documents, make_segment_id};

const LIMITS: GroupLimits = GroupLimits { max_rows: 130, max_source_bytes: 1 << 20, chunk_bytes: 4_096 };

#[test]
fn checksum_is_bound_to_segment_and_offset() {
    let segment = build_documents(1, &Generator::new(1).generate_documents(300, 0, 1_000), LIMITS);
    let range = segment.open_reader().unwrap().list_chunks()[1];
    let (id, bytes) = (segment.summary.id, segment.bytes.get_chunk(range).unwrap());
    verify_chunk(id, range, bytes).unwrap();
    let moved = dunlin_core::ChunkRange { offset: range.offset + 1, ..range };
    for result in [
        verify_chunk(make_segment_id(2), range, bytes),
        verify_chunk(id, moved, bytes),
        verify_chunk(id, range, &bytes[1..]),
    ] {
        assert_eq!(result.unwrap_err().kind, ErrorKind::Corrupt);
    }
}

#[test]
fn newer_format_version_is_refused() {
    let segment = build_documents(1, &[], LIMITS);
    let mut bytes = segment.bytes.to_vec();
    let version_offset = bytes.len() - 10;
    bytes[version_offset] = 6;
    let error = SegmentReader::open(&segment.summary, bytes.into()).unwrap_err();
    assert_eq!(error.message, "segment 3-9-1 has format version 6, but this release reads versions 1 to 5");
}

fn read_columns(reader: &SegmentReader, group: &RowGroup<'_>) -> ReadResult<()> {
    let all_rows = Bitmap::new_full(group.get_row_count());
    let substrings = ["e".to_owned(), "1".to_owned()];
    let any_token =
        TokenMatcher::Pattern { prefix: "", substrings: &substrings, predicate: &|token| token.len() < 4 };
    let minute_counts = group.read_minute_counts()?;
    for column in reader.list_columns() {
        minute_counts
            .iter()
            .try_for_each(|counts| group.visit_counted_values(counts, column, |_, _| {}).map(drop))?;
        let postings = group.read_postings(column.id)?;
        let mut selections = Vec::from_iter(group.select_all(column.id)?);
        if let Some(numbers) = group.read_numbers(column.id)? {
            selections.push(numbers.select_range(
                postings,
                |number| number.to_f64() < 300.0,
                |number| number.to_f64() > 500.0,
            ));
            numbers.get_value_index().visit_values(&all_rows, |_, value| _ = numbers.get_number(value));
            numbers.decode_f64(0..u32::MAX, &mut Vec::new());
        }
        if let Some(strings) = group.read_strings(column.id)? {
            selections.push(strings.select_exact(postings, "request 7"));
            selections.push(strings.select_pattern(postings, ("", &substrings), |text| text.len() % 3 == 0));
            selections.push(strings.select_range(postings, |text| text < "c", |text| text > "p"));
            _ = (strings.may_have_dates(), strings.list_class_frequencies(&[TokenMatcher::Exact("error")]));
            strings.count_all_tokens();
            strings.visit_frequencies(&all_rows, &[TokenMatcher::Exact("request"), any_token], |_, _, _| {});
            selections.extend(group.select_phrase(column.id, postings, &[TokenMatcher::Exact("7")])?);
            selections.extend(group.select_phrase(
                column.id,
                postings,
                &[TokenMatcher::Exact("a"), TokenMatcher::Exact("500")],
            )?);
        }
        for selection in selections {
            selection.count_rows();
            selection.find_all_rows();
        }
    }
    Ok(())
}

/// Returns whether the footer was accepted.
fn read_everything(segment: &BuiltSegment) -> bool {
    let Ok(reader) = segment.open_reader() else { return false };
    let (source, time_range) = (&segment.bytes, segment.summary.time_range);
    _ = reader.fetch_rows(source, &(0..segment.summary.row_count).collect::<Vec<_>>());
    _ = reader.find_row_range(source, TimeRange { start: time_range.start + 1, end: time_range.end - 1 });
    _ = reader.find_row(source, time_range.start, segment.summary.min_sequence);
    _ = reader.find_rows_by_client_id(source, "00000001");
    _ = reader.read_client_id_hashes(source);
    _ = reader.find_candidate_groups(source, &FilterProbe::from_text("id12345"));
    for index in 0..reader.get_group_count() {
        _ = read_columns(&reader, &reader.get_group(index, source));
    }
    let deleted_rows = [1].into();
    let input = MergeInput { reader: &reader, source, deleted_rows: Some(&deleted_rows) };
    _ = merge_segments_with_limits(make_segment_id(2), &Mapping::default(), &[input], LIMITS);
    true
}

#[test]
fn damaged_segments_fail_verification_and_never_panic() {
    let seed_count = std::env::var("DUNLIN_TEST_SEEDS").map_or(12, |count| count.parse().unwrap());
    let mut opened_count = 0;
    for seed in 0..seed_count {
        let mut generator = Generator::new(seed);
        let original =
            build_documents(1, &generator.generate_documents([2, 260][seed as usize % 2], 0, 1_000), LIMITS);
        let rng = &mut generator.rng;
        for _ in 0..[1_000, 60][seed as usize % 2] {
            let mut bytes = original.bytes.to_vec();
            let damaged_length = if rng.u8(..4) == 0 {
                bytes.len()
            } else {
                bytes.len() - original.summary.footer.length as usize
            };
            for _ in 0..1 + rng.usize(..damaged_length / 500 + 1) {
                let index = rng.usize(..if damaged_length == 0 { bytes.len() } else { damaged_length });
                let end = (index + [1, 1, 1, 5][rng.usize(..4)]).min(bytes.len());
                bytes[index..end].fill([0, 0xff, rng.u8(..), rng.u8(..9)][rng.usize(..4)]);
            }
            let segment = BuiltSegment { summary: original.summary.clone(), bytes: bytes.into() };
            assert_eq!(
                verify_segment(&segment.summary, &segment.bytes).is_ok(),
                segment.bytes == original.bytes
            );
            opened_count += usize::from(read_everything(&segment));
        }
    }
    assert!(opened_count > 1_000, "only {opened_count} damaged segments were read");
}
