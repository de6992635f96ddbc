//! Peak heap and CPU time of a merge of 4 segments, in memory and streaming, as the segments grow.
//!
//! `cargo run --release -p dunlin-segment --example merge_memory -- FILE.ndjson`. The file's lines are used in
//! rotation. The inputs stand for files: reading one copies the range.

#[path = "../../dunlin-node/examples/metadata/allocator.rs"]
mod allocator;

use bytes::Bytes;
use dunlin_core::{Epoch, Result, SegmentId, SequenceNumber};
use dunlin_schema::Mapping;
use dunlin_segment::{
    BuiltSegment, GroupLimits, InputRow, MergeInput, MergeStep, StreamingMerge, build_segment, merge_segments,
};

const INPUT_COUNT: u64 = 4;

fn merge_in_memory(segments: &[BuiltSegment]) -> Result<usize> {
    let copies: Vec<Bytes> = segments.iter().map(|segment| Bytes::copy_from_slice(&segment.bytes)).collect();
    let readers = segments.iter().map(BuiltSegment::open_reader).collect::<Result<Vec<_>>>()?;
    let create_input = |(reader, source)| MergeInput { reader, source, deleted_rows: None };
    let inputs: Vec<_> =
        readers.iter().zip(copies.iter().map(|bytes| bytes as _)).map(create_input).collect();
    Ok(merge_segments(SegmentId::default(), &Mapping::default(), &inputs)?.segment.bytes.len())
}

fn merge_streaming(segments: &[BuiltSegment]) -> Result<usize> {
    let readers = segments.iter().map(|segment| Ok((segment.open_reader()?, None))).collect::<Result<_>>()?;
    let mut merge =
        StreamingMerge::new(SegmentId::default(), Default::default(), readers, GroupLimits::default());
    loop {
        match merge.run_step()? {
            MergeStep::Read(ranges) => {
                for (input_index, range) in ranges {
                    let bytes = &segments[input_index].bytes[range.start as usize..range.end as usize];
                    merge.add_input_bytes(input_index, range.start, &Bytes::copy_from_slice(bytes))?;
                }
            }
            MergeStep::Write(_) => {}
            MergeStep::Finish => return Ok(merge.finish()?.segment.summary.byte_count as usize),
        }
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let text = std::fs::read_to_string(std::env::args().nth(1).ok_or("expected an NDJSON file")?)?;
    let mut lines = text.lines().cycle();
    for (is_interleaved, rows_per_input) in
        [false, true].into_iter().flat_map(|flag| [(flag, 130_000), (flag, 520_000), (flag, 2_080_000)])
    {
        let build_input = |input_index: u64| {
            let create_row = |(row, line): (u64, _)| {
                let number = if is_interleaved {
                    row * INPUT_COUNT + input_index
                } else {
                    input_index * rows_per_input + row
                };
                let (timestamp, sequence, source) =
                    (number as i64 * 100_000, SequenceNumber(number), str::as_bytes(line));
                InputRow { timestamp, sequence, epoch: Epoch(1), version: 1, client_id: None, source }
            };
            build_segment(
                SegmentId::default(),
                &Mapping::default(),
                (0..rows_per_input).zip(&mut lines).map(create_row),
            )
        };
        let segments = (0..INPUT_COUNT).map(build_input).collect::<Result<Vec<_>>>()?;
        for (name, run_merge) in
            [("in memory", merge_in_memory as fn(&[BuiltSegment]) -> _), ("streaming", merge_streaming)]
        {
            let get_cpu_time = || {
                std::time::Duration::try_from(rustix::time::clock_gettime(
                    rustix::time::ClockId::ThreadCPUTime,
                ))
            };
            let (start_megabytes, start_time) = (allocator::get_allocated_megabytes(), get_cpu_time()?);
            allocator::take_peak_megabytes();
            let byte_count = run_merge(&segments)?;
            println!(
                "interleaved {is_interleaved}, {name}: output {} MB, peak {:.0} MB, {} ns per line",
                byte_count / 1_000_000,
                allocator::take_peak_megabytes() - start_megabytes,
                (get_cpu_time()? - start_time).as_nanos() / u128::from(rows_per_input * INPUT_COUNT),
            );
        }
    }
    Ok(())
}
