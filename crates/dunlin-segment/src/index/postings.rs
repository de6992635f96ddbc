//! The rows of a coded column, sorted by (code, row). An index into that order is a position.
//!
//! The dominant code has no positions: scanning its rows is about as fast, and its count is the complement of the others'.

use std::ops::Range;

use dunlin_core::{Result, check_step};

use super::{CodedColumn, HeapSize, PADDING_LENGTH, PackedCodes};
use crate::packed::find_partition_point_near;

const BLOCK_ROWS: u32 = 1 << 16;

pub(super) struct CodePostings {
    row_count: u32,
    block_count: u32,
    /// The first position of each code and block of rows, at `code * block_count + block`, then the number of positions.
    starts: Vec<u32>,
    /// By position, the row within its block.
    block_rows: Vec<u16>,
}

impl CodePostings {
    /// `None` if `starts` would have over two elements per row.
    pub fn build(column: &CodedColumn) -> Result<Option<Self>> {
        let code_count = column.get_code_count();
        let (row_count, codes) = (column.count_rows(&(0..code_count)), column.codes.get_array());
        let block_count = row_count.div_ceil(BLOCK_ROWS);
        if code_count * block_count > 2 * row_count {
            return Ok(None);
        }
        let dominant_code = column.dominant_code.unwrap_or(code_count);
        let omitted_count = column.dominant_code.map_or(0, |code| column.count_rows(&(code..code + 1)));
        let count_positions_below =
            |code| column.count_rows(&(0..code)) - if code > dominant_code { omitted_count } else { 0 };
        let mut positions: Vec<u32> = (0..code_count).map(count_positions_below).collect();
        let position_count = row_count - omitted_count;
        let mut starts = vec![position_count; (code_count * block_count) as usize + 1];
        // The rows of the dominant code are written to one spare element, which avoids a branch.
        let mut block_rows = vec![0; position_count as usize + 1];
        for block in 0..block_count {
            let block_starts = starts[block as usize..].iter_mut().step_by(block_count as usize);
            block_starts.zip(&positions).for_each(|(start, position)| *start = *position);
            let (rows, mut block_row) = (block * BLOCK_ROWS..row_count.min((block + 1) * BLOCK_ROWS), 0_u16);
            check_step(rows.len())?;
            codes.visit_range(rows, |code| {
                let position = &mut positions[code as usize];
                let is_listed = code != u64::from(dominant_code);
                block_rows[std::hint::select_unpredictable(is_listed, *position, position_count) as usize] =
                    block_row;
                *position += u32::from(is_listed);
                block_row = block_row.wrapping_add(1);
            });
        }
        block_rows.pop();
        Ok(Some(Self { row_count, block_count, starts, block_rows }))
    }

    /// The position of the first row of `code` at or after `row`.
    #[inline]
    pub fn find_position(&self, code: u32, row: u32) -> u32 {
        if row >= self.row_count {
            return self.starts[((code + 1) * self.block_count) as usize];
        }
        let (index, block_row) = ((code * self.block_count + row / BLOCK_ROWS) as usize, row % BLOCK_ROWS);
        let positions = self.starts[index]..self.starts[index + 1];
        if block_row == 0 {
            return positions.start;
        }
        let block_length = BLOCK_ROWS.min(self.row_count - (row - block_row));
        let guess = positions.start + positions.len() as u32 * block_row / block_length;
        find_partition_point_near(positions, guess, |position| {
            u32::from(self.block_rows[position as usize]) < block_row
        })
    }

    /// Appends the rows of `code` at `positions`, ascending.
    pub fn append_rows(&self, code: u32, positions: Range<u32>, output: &mut Vec<u32>) {
        let starts = &self.starts[(code * self.block_count) as usize..][..self.block_count as usize + 1];
        for (block, bounds) in (0..).zip(starts.windows(2)) {
            let part = bounds[0].max(positions.start) as usize..bounds[1].min(positions.end) as usize;
            let block_rows = self.block_rows.get(part).unwrap_or_default();
            output.extend(block_rows.iter().map(|&row| block * BLOCK_ROWS + u32::from(row)));
        }
    }

    /// The codes of `column` by position.
    pub fn project_column(&self, column: &CodedColumn) -> Result<PackedCodes> {
        check_step(self.block_rows.len())?;
        let PackedCodes { bytes, width, .. } = &column.codes;
        let bytes = match width {
            1 => self.permute_codes::<1>(bytes),
            2 => self.permute_codes::<2>(bytes),
            _ => self.permute_codes::<4>(bytes),
        };
        Ok(PackedCodes {
            bytes,
            padded_length: (self.block_rows.len() + PADDING_LENGTH) as u32,
            width: *width,
        })
    }

    fn permute_codes<const WIDTH: usize>(&self, bytes: &[u8]) -> Vec<u8> {
        let codes = bytes.as_chunks::<WIDTH>().0;
        let mut output = Vec::with_capacity(self.block_rows.len() + PADDING_LENGTH);
        for (bounds, block) in self.starts.windows(2).zip((0..self.block_count).cycle()) {
            let block_codes = &codes[(block * BLOCK_ROWS) as usize..];
            let block_rows = &self.block_rows[bounds[0] as usize..bounds[1] as usize];
            output.extend(block_rows.iter().map(|&row| block_codes[usize::from(row)]));
        }
        output.resize(self.block_rows.len() + PADDING_LENGTH, [0; WIDTH]);
        output.into_flattened()
    }
}

impl HeapSize for CodePostings {
    fn get_heap_size(&self) -> usize {
        size_of_val(&self.starts[..]) + size_of_val(&self.block_rows[..])
    }
}
