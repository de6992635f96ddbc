//! Times validation, building, merging, filtering and fetching on an NDJSON file, in CPU time of one thread.
//!
//! `cargo run --release -p dunlin-segment --example segment_bench -- FILE [PHASES] [GROUP_ROWS]`, where PHASES
//! is a comma-separated subset of `validate,build,merge,directory,fetch,filter`.

use std::hint::black_box;

use dunlin_core::{Epoch, SegmentId, SequenceNumber};
use dunlin_schema::Mapping;
use dunlin_segment::{
    Bitmap, BuiltSegment, DirectoryWriter, FilterProbe, GroupLimits, InputRow, MergeInput, ReadError,
    ReadResult, RowGroup, SegmentKeys, Selection, TokenMatcher, build_segment_with_limits,
    merge_segments_with_limits, validate_document,
};

type BenchResult<T> = Result<T, Box<dyn std::error::Error>>;

/// Returns the least CPU time of three runs in nanoseconds, and the last result.
fn measure_cpu_time<T>(mut run: impl FnMut() -> T) -> (f64, T) {
    let read_clock = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    };
    let mut run_once = || {
        let start = read_clock();
        let result = black_box(run());
        (read_clock() - start, result)
    };
    let earlier = run_once().0.min(run_once().0);
    let (time, result) = run_once();
    (time.min(earlier), result)
}

fn build_segments(
    rows: &[InputRow<'_>],
    rows_per_segment: usize,
    limits: GroupLimits,
) -> dunlin_core::Result<Vec<BuiltSegment>> {
    let build = |rows: &[InputRow<'_>]| {
        build_segment_with_limits(SegmentId::default(), &Mapping::default(), rows.to_vec(), limits)
    };
    rows.chunks(rows_per_segment).map(build).collect()
}

fn merge_all(segments: &[BuiltSegment], limits: GroupLimits) -> dunlin_core::Result<BuiltSegment> {
    let readers = segments.iter().map(BuiltSegment::open_reader).collect::<Result<Vec<_>, _>>()?;
    let inputs: Vec<_> = readers
        .iter()
        .zip(segments)
        .map(|(reader, segment)| MergeInput { reader, source: &segment.bytes, deleted_rows: None })
        .collect();
    Ok(merge_segments_with_limits(SegmentId::default(), &Mapping::default(), &inputs, limits)?.segment)
}

/// Returns the directory's length.
fn build_directory(segment: &BuiltSegment) -> BenchResult<usize> {
    let (reader, mut keys) = (segment.open_reader()?, SegmentKeys::default());
    keys.add_groups(&reader, &segment.bytes, 0..reader.get_group_count())
        .map_err(dunlin_core::Error::from)?;
    let input = keys.finish(&segment.summary).ok_or("the segment's keys are uneven")?;
    Ok(DirectoryWriter::from_segments(SegmentId::default(), vec![input]).finish().1.len())
}

fn print_result(label: &str, nanos: f64, segments: &[BuiltSegment]) {
    let row_count: f64 = segments.iter().map(|segment| f64::from(segment.summary.row_count)).sum();
    let byte_count: usize = segments.iter().map(|segment| segment.bytes.len()).sum();
    println!(
        "{label:<40} {:>8.0} ns/line {:>7.1} bytes/line",
        nanos / row_count,
        byte_count as f64 / row_count
    );
}

fn time_merges(rows: &[InputRow<'_>], limits: GroupLimits) -> BenchResult<()> {
    for input_rows in [10, 100, 1_000, 10_000, 100_000] {
        let rows = &rows[..rows.len().min(input_rows * 5_000)];
        let interleave = |block: &[_]| {
            (0..10).flat_map(|first| block.iter().copied().skip(first).step_by(10)).collect::<Vec<_>>()
        };
        let interleaved: Vec<InputRow<'_>> = rows.chunks(input_rows * 10).flat_map(interleave).collect();
        for (kind, rows) in [("adjacent", rows), ("interleaved", &interleaved)] {
            let segments = build_segments(rows, input_rows, limits)?;
            let (nanos, merged) = measure_cpu_time(|| {
                segments.chunks(10).map(|inputs| merge_all(inputs, limits)).collect::<Result<Vec<_>, _>>()
            });
            print_result(&format!("merge 10 x {input_rows} {kind}"), nanos, &merged?);
        }
    }
    Ok(())
}

fn time_fetches(segment: &BuiltSegment, rows: &[InputRow<'_>]) -> BenchResult<()> {
    let (reader, row_count) = (segment.open_reader()?, segment.summary.row_count);
    println!(
        "open: {:.0} ns, footer of {} bytes, {} chunks",
        measure_cpu_time(|| segment.open_reader()).0,
        segment.summary.footer.length,
        reader.list_chunks().len()
    );
    let mut rng = fastrand::Rng::with_seed(1);
    for stride in [1, 100, (row_count / 101).max(1)] {
        let starts: Vec<u32> = (0..500).map(|_| rng.u32(..row_count)).collect();
        let list_rows =
            |start: u32| (0..100).map(|index| (start + index * stride) % row_count).collect::<Vec<_>>();
        let (nanos, _) = measure_cpu_time(|| {
            starts
                .iter()
                .for_each(|&start| _ = black_box(reader.fetch_rows(&segment.bytes, &list_rows(start))))
        });
        let chunks = match reader.fetch_rows(&bytes::Bytes::new(), &list_rows(starts[0])) {
            Err(ReadError::NeedChunks(chunks)) => chunks,
            _ => Vec::new(),
        };
        let cold_bytes: u64 = chunks.iter().map(|chunk| u64::from(chunk.length)).sum();
        println!(
            "fetch 100 rows {stride} apart: {:.0} ns/row; cold {} chunks, {cold_bytes} bytes",
            nanos / 50_000.0,
            chunks.len()
        );
    }
    for fetched in reader
        .fetch_rows(&segment.bytes, &(0..row_count).collect::<Vec<_>>())
        .map_err(dunlin_core::Error::from)?
    {
        assert_eq!(fetched.source, rows[fetched.metadata.sequence.0 as usize - 1].source);
    }
    Ok(())
}

/// The filters are for the fields of the reference corpus; those on absent fields are skipped.
fn time_filters(segment: &BuiltSegment) -> BenchResult<()> {
    let reader = segment.open_reader()?;
    let time_filter = |label: &str, filter: &dyn Fn(RowGroup<'_>) -> ReadResult<Bitmap>| {
        let groups = (0..reader.get_group_count()).map(|index| reader.get_group(index, &segment.bytes));
        let (nanos, count) = measure_cpu_time(|| {
            let count_hits = |_| {
                groups
                    .clone()
                    .map(|group| filter(group).map(|rows| rows.count_ones()))
                    .sum::<Result<u32, _>>()
            };
            (0..20).try_fold(0, |_, repeat| black_box(count_hits(repeat)))
        });
        println!(
            "{label:<40} {:>8.3} ns/row, {:?} hits",
            nanos / 20.0 / f64::from(segment.summary.row_count),
            count
        );
    };
    for (path, text) in [
        ("level", "error"),
        ("path", "users"),
        ("message", "timeout"),
        ("message", "request completed"),
        ("message", "api v1"),
        ("message", "500"),
        ("message", "status 404"),
    ] {
        let Some(column) = reader.find_columns(path).next() else { continue };
        let phrase: Vec<_> = text.split(' ').map(TokenMatcher::Exact).collect();
        time_filter(&format!("{path}:\"{text}\""), &|group| {
            let selection = group.select_phrase(column.id, group.read_postings(column.id)?, &phrase)?;
            Ok(selection.map(Selection::find_all_rows).unwrap_or_default())
        });
    }
    if let Some(column) = reader.find_columns("status").next() {
        time_filter("status >= 500", &|group| {
            let postings = group.read_postings(column.id)?;
            Ok(group
                .read_numbers(column.id)?
                .map(|numbers| {
                    numbers
                        .select_range(postings, |number| number.to_f64() < 500.0, |_| false)
                        .find_all_rows()
                })
                .unwrap_or_default())
        });
    }
    let probes: Vec<_> =
        (0..10_000).map(|number| FilterProbe::from_text(&format!("absent{number}"))).collect();
    let count_candidates =
        |probe| reader.find_candidate_groups(&segment.bytes, probe).map(|groups| groups.count_ones());
    let (nanos, count) = measure_cpu_time(|| probes.iter().map(count_candidates).sum::<Result<u32, _>>());
    println!(
        "identifier filter: {:.0} ns for {} groups, {count:?} false positives in 10,000 probes",
        nanos / 1e4,
        reader.get_group_count()
    );
    Ok(())
}

fn main() -> BenchResult<()> {
    let mut arguments = std::env::args().skip(1);
    let file = std::fs::read(arguments.next().ok_or("usage: segment_bench FILE [PHASES] [GROUP_ROWS]")?)?;
    let phases = arguments.next().unwrap_or("validate,build,merge,directory,fetch,filter".to_owned());
    let defaults = GroupLimits::default();
    let limits = GroupLimits {
        max_rows: arguments.next().map_or(Ok(defaults.max_rows), |rows| rows.parse())?,
        ..defaults
    };
    let mut rows = Vec::new();
    for (source, sequence) in file.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()).zip(1..) {
        let timestamp = validate_document(source)?.unwrap_or(sequence as i64);
        rows.push(InputRow {
            timestamp,
            sequence: SequenceNumber(sequence),
            epoch: Epoch(1),
            version: 1,
            client_id: None,
            source,
        });
    }
    println!("{} lines of {} bytes on average", rows.len(), file.len() / rows.len().max(1));
    if phases.contains("validate") {
        let (nanos, _) =
            measure_cpu_time(|| rows.iter().filter(|row| validate_document(row.source).is_ok()).count());
        println!("{:<40} {:>8.0} ns/line", "validate", nanos / rows.len() as f64);
    }
    if phases.contains("build") {
        for segment_rows in [1, 10, 100, 1_000, 10_000, 1_000_000] {
            let (nanos, segments) = measure_cpu_time(|| {
                build_segments(&rows[..rows.len().min(segment_rows * 10_000)], segment_rows, limits)
            });
            print_result(&format!("build {segment_rows}"), nanos, &segments?);
        }
    }
    if phases.contains("merge") {
        time_merges(&rows, limits)?;
    }
    if let Some(segment) = build_segments(&rows, usize::MAX, limits)?.first() {
        if phases.contains("directory") {
            let (nanos, byte_count) = measure_cpu_time(|| build_directory(segment));
            let [nanos, bytes] = [nanos, byte_count? as f64].map(|total| total / rows.len() as f64);
            println!("{:<40} {nanos:>8.0} ns/line {bytes:>7.1} bytes/line", "id directory");
        }
        if phases.contains("fetch") {
            time_fetches(segment, &rows)?;
        }
        if phases.contains("filter") {
            time_filters(segment)?;
        }
    }
    Ok(())
}
