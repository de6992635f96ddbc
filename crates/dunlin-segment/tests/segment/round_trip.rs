//! Building and merging keep every row and every answer.

use dunlin_core::SegmentId;
use dunlin_schema::Mapping;
use dunlin_segment::{
    BuiltSegment, GroupLimits, MergeInput, MergeStep, Number, StreamingMerge, merge_segments_with_limits,
    validate_document,
};
use roaring::RoaringBitmap;

use crate::generator::{Document, Generator, Value, build_documents, make_segment_id, sort_documents};
use crate::oracle::check_segment;

/// `DUNLIN_TEST_SEEDS` raises the number of seeds for a longer run.
fn list_seeds(default_count: u64) -> impl Iterator<Item = u64> {
    let count = std::env::var("DUNLIN_TEST_SEEDS").map_or(default_count, |count| count.parse().unwrap());
    (0..count).inspect(|seed| println!("seed {seed}"))
}

#[test]
fn built_segments_agree_with_their_documents() {
    for seed in list_seeds(48) {
        let mut generator = Generator::new(seed);
        let row_count = [0, 1, 3, 65, 300, 1_500][seed as usize % 6];
        let mut documents =
            generator.generate_documents(row_count, 0, [0, 50, 100_000_000][seed as usize / 6 % 3]);
        let segment = build_documents(seed, &documents, generator.choose_limits());
        sort_documents(&mut documents);
        check_segment(&segment, &documents, &mut generator.rng);
    }
}

/// Returns the output, and the most bytes by which the reads of the inputs were ahead of it.
fn stream_merge(
    id: SegmentId,
    inputs: &[(&BuiltSegment, RoaringBitmap)],
    limits: GroupLimits,
) -> (Vec<u8>, usize) {
    let readers =
        inputs.iter().map(|(segment, deletes)| (segment.open_reader().unwrap(), Some(deletes.clone())));
    let mut merge = StreamingMerge::new(id, Default::default(), readers.collect(), limits);
    let (mut output, mut read_bytes, mut max_lead_bytes) = (Vec::new(), 0, 0);
    loop {
        match merge.run_step().unwrap() {
            MergeStep::Read(ranges) => {
                for (input_index, range) in ranges {
                    let bytes = inputs[input_index].0.bytes.slice(range.start as usize..range.end as usize);
                    merge.add_input_bytes(input_index, range.start, &bytes).unwrap();
                    read_bytes += bytes.len();
                }
                max_lead_bytes = read_bytes.saturating_sub(output.len()).max(max_lead_bytes);
            }
            MergeStep::Write(bytes) => output.extend_from_slice(&bytes),
            MergeStep::Finish => break,
        }
    }
    output.extend_from_slice(&merge.finish().unwrap().segment.bytes);
    (output, max_lead_bytes)
}

#[test]
fn streaming_merge_reads_little_ahead_of_its_output() {
    let limits = GroupLimits { max_rows: 100, max_source_bytes: 1 << 20, chunk_bytes: 1_024 };
    // With a step of 0 the rows of the inputs alternate, and otherwise their groups are copied.
    for step_ms in [0, 20_000] {
        let mut generator = Generator::new(9);
        let segments = [0, 1].map(|number| {
            let mut documents = generator.generate_documents(10_000, number * step_ms, 10_000);
            for document in &mut documents {
                let word: String = (0..200).map(|_| generator.rng.lowercase()).collect();
                (document.source, document.client_id) = (format!(r#"{{"word":"{word}"}}"#), None);
            }
            build_documents(number as u64, &documents, limits)
        });
        let inputs = segments.each_ref().map(|segment| (segment, RoaringBitmap::new()));
        let (output, max_lead_bytes) = stream_merge(make_segment_id(2), &inputs, limits);
        assert!(output.len() > 4_000_000 && max_lead_bytes < output.len() / 5, "{max_lead_bytes}");
    }
}

fn merge_with_deletes(
    generator: &mut Generator,
    inputs: &[(BuiltSegment, Vec<Document>)],
    limits: GroupLimits,
) -> (BuiltSegment, Vec<Document>) {
    let rng = &mut generator.rng;
    let readers: Vec<_> = inputs.iter().map(|(segment, _)| segment.open_reader().unwrap()).collect();
    let choose_deletes = |(segment, _): &(BuiltSegment, _)| {
        let rate = [0, 0, 0, 0, 1, 50, 200][rng.usize(..7)];
        (0..segment.summary.row_count).filter(|_| rng.u8(..200) < rate).collect()
    };
    let deletes: Vec<RoaringBitmap> = inputs.iter().map(choose_deletes).collect();
    let merge_inputs: Vec<_> = (0..inputs.len())
        .map(|index| MergeInput {
            reader: &readers[index],
            source: &inputs[index].0.bytes,
            deleted_rows: Some(&deletes[index]),
        })
        .collect();
    let merged =
        merge_segments_with_limits(make_segment_id(rng.u64(..)), &Mapping::default(), &merge_inputs, limits)
            .unwrap();
    let segments: Vec<_> = inputs.iter().map(|(segment, _)| segment).zip(deletes.clone()).collect();
    assert!(stream_merge(merged.segment.summary.id, &segments, limits).0 == merged.segment.bytes);
    let mut documents = Vec::new();
    for ((_, input_documents), deletes) in inputs.iter().zip(&deletes) {
        documents.extend(
            (0..)
                .zip(input_documents)
                .filter(|(row, _)| !deletes.contains(*row))
                .map(|(_, document)| document.clone()),
        );
    }
    sort_documents(&mut documents);
    for (input_index, (_, input_documents)) in inputs.iter().enumerate() {
        for (row, document) in (0..).zip(input_documents) {
            let sequence =
                merged.row_map.get_output_row(input_index, row).map(|row| documents[row as usize].sequence);
            assert_eq!(sequence, (!deletes[input_index].contains(row)).then_some(document.sequence));
        }
    }
    check_segment(&merged.segment, &documents, rng);
    (merged.segment, documents)
}

#[test]
fn merged_segments_agree_with_their_documents() {
    for seed in list_seeds(24) {
        let mut generator = Generator::new(1_000_000 + seed);
        let limits = generator.choose_limits();
        // Disjoint, slightly overlapping or fully overlapping inputs.
        let (step_ms, duration_ms) = [(1_000, 999), (1_000, 1_050), (0, 300)][seed as usize % 3];
        let mut start_ms = 0;
        let mut merge_new_inputs = |generator: &mut Generator| {
            let inputs: Vec<_> = (0..generator.rng.u64(1..4))
                .map(|number| {
                    let row_count = [0, 2, 90, 250, 700][generator.rng.usize(..5)];
                    start_ms += step_ms;
                    let mut documents = generator.generate_documents(row_count, start_ms, duration_ms);
                    let segment = build_documents(
                        number,
                        &documents,
                        if seed % 4 == 0 { generator.choose_limits() } else { limits },
                    );
                    sort_documents(&mut documents);
                    (segment, documents)
                })
                .collect();
            merge_with_deletes(generator, &inputs, limits)
        };
        let merged = [merge_new_inputs(&mut generator), merge_new_inputs(&mut generator)];
        merge_with_deletes(&mut generator, &merged, limits);
    }
}

#[test]
fn extreme_documents_round_trip() {
    let mut generator = Generator::new(7);
    let integer = |value: i64| Value::Number(Number::Integer(value));
    let wide_members: Vec<String> = (0..5_000).map(|index| format!("\"f{index}\":{index}")).collect();
    let long_array: Vec<String> = (0..70_000).map(|index| format!("\"item {index}\"")).collect();
    let long_text = "Word 12 ".repeat(100_000);
    let cases = [
        ("{}".to_owned(), vec![]),
        (r#"{"@timestamp":null,"a":[[],{},null]}"#.to_owned(), vec![]),
        (r#"{"@timestamp":5,"@timestamp":"2020-01-01"}"#.to_owned(), vec![]),
        (
            format!("{{{}}}", wide_members.join(",")),
            (0..5_000).map(|index| (format!("f{index}"), integer(index))).collect(),
        ),
        (format!("{{\"a\":{}1{}}}", "[".repeat(127), "]".repeat(127)), vec![("a".to_owned(), integer(1))]),
        (
            format!("{{\"a\":[{}]}}", long_array.join(",")),
            (0..70_000).map(|index| ("a".to_owned(), Value::String(format!("item {index}")))).collect(),
        ),
        (format!("{{\"b\":\"{long_text}\"}}"), vec![("b".to_owned(), Value::String(long_text))]),
        (
            r#"{"c":"\ud800 \ud800\u0041"}"#.to_owned(),
            vec![("c".to_owned(), Value::String("\u{fffd} \u{fffd}A".to_owned()))],
        ),
    ];
    let mut documents = generator.generate_documents(cases.len(), 0, 0);
    for (index, (document, (source, values))) in documents.iter_mut().zip(cases).enumerate() {
        validate_document(source.as_bytes()).unwrap();
        (document.source, document.values) = (source, values);
        document.timestamp = [i64::MIN + 1, 0, i64::MAX - 2][index % 3];
    }
    let segment = build_documents(1, &documents, GroupLimits::default());
    sort_documents(&mut documents);
    check_segment(&segment, &documents, &mut generator.rng);
}

#[test]
fn column_has_only_dates_if_every_group_does() {
    let mut generator = Generator::new(8);
    let limits = GroupLimits { max_rows: 500, ..GroupLimits::default() };
    let mut build_input = |start_ms, last_value: &str| {
        let mut documents = generator.generate_documents(1_000, start_ms, 999);
        for (index, document) in documents.iter_mut().enumerate() {
            let date = format!("2026-01-02 03:04:05.{index} +0000");
            let other = if index == 999 { last_value } else { &date };
            document.source = format!(r#"{{"date":"{date}","number":1,"other":"{other}"}}"#);
        }
        build_documents(1, &documents, limits)
    };
    let segments = [build_input(0, "2026-01-02"), build_input(1_000, "2026-13-02")];
    let readers = segments.each_ref().map(|segment| segment.open_reader().unwrap());
    let inputs = [0, 1].map(|index| MergeInput {
        reader: &readers[index],
        source: &segments[index].bytes,
        deleted_rows: None,
    });
    assert!(readers[0].list_columns().map(|column| column.has_only_dates).eq([true, false, true]));
    // With the first limits the groups are copied, and with the second they are regrouped.
    for limits in [limits, GroupLimits::default()] {
        let merged =
            merge_segments_with_limits(make_segment_id(2), &Mapping::default(), &inputs, limits).unwrap();
        let reader = merged.segment.open_reader().unwrap();
        assert!(reader.list_columns().map(|column| column.has_only_dates).eq([true, false, false]));
    }
}
