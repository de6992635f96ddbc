//! Rows in memory, as dictionary-encoded columns.

use std::rc::Rc;

use dunlin_core::{HashMap, Result, check_step};

use super::{Cell, Slot};

const NO_ROW: u32 = u32::MAX;
/// Two columns are combined through a table with at most this many entries for each row.
const MAX_COMBINATIONS_PER_ROW: usize = 8;

/// A partition of rows.
pub(crate) struct Codes {
    pub row_codes: Vec<u32>,
    /// For each code, a row that has it, or [`NO_ROW`].
    sample_rows: Vec<u32>,
}

impl Codes {
    /// A code of `code_count` or more, which only a malformed column has, becomes the last one.
    pub fn new(mut row_codes: Vec<u32>, code_count: usize) -> Rc<Self> {
        let mut sample_rows = vec![NO_ROW; code_count];
        for (row, code) in (0..).zip(&mut row_codes) {
            *code = (*code).min(code_count as u32 - 1);
            sample_rows[*code as usize] = row;
        }
        Rc::new(Self { row_codes, sample_rows })
    }

    fn create_identity(row_count: usize) -> Rc<Self> {
        let rows = Vec::from_iter(0..row_count as u32);
        Rc::new(Self { row_codes: rows.clone(), sample_rows: rows })
    }

    pub fn count_codes(&self) -> usize {
        self.sample_rows.len()
    }

    /// For each code, a row that has it, if any does.
    pub fn list_sample_rows(&self) -> impl ExactSizeIterator<Item = Option<u32>> {
        self.sample_rows.iter().map(|&row| (row != NO_ROW).then_some(row))
    }

    /// Rows that share a code in the result share one in both inputs.
    fn combine_with(self: Rc<Self>, other: &Rc<Self>) -> Rc<Self> {
        let (row_count, other_count) = (self.row_codes.len(), other.count_codes());
        if Rc::ptr_eq(&self, other) || other_count == 1 {
            return self;
        }
        if self.count_codes() == 1 {
            return other.clone();
        }
        if self.count_codes() * other_count > MAX_COMBINATIONS_PER_ROW * row_count {
            return Self::create_identity(row_count);
        }
        let (mut pair_codes, mut sample_rows) = (vec![NO_ROW; self.count_codes() * other_count], Vec::new());
        let assign_code = |(row, (&left, &right)): (usize, (&u32, &u32))| {
            let code = &mut pair_codes[left as usize * other_count + right as usize];
            if *code == NO_ROW {
                *code = sample_rows.len() as u32;
                sample_rows.push(row as u32);
            }
            *code
        };
        let row_codes = self.row_codes.iter().zip(&other.row_codes).enumerate().map(assign_code).collect();
        Rc::new(Self { row_codes, sample_rows })
    }

    /// Calls `visit` with the ascending rows of each code that has any.
    pub fn visit_partitions(&self, mut visit: impl FnMut(&[u32]) -> Result<()>) -> Result<()> {
        let mut offsets = vec![0_u32; self.count_codes() + 1];
        self.row_codes.iter().for_each(|&code| offsets[code as usize + 1] += 1);
        (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        let (mut rows, mut start) = (vec![0; self.row_codes.len()], 0);
        for (row, &code) in (0..).zip(&self.row_codes) {
            rows[offsets[code as usize] as usize] = row;
            offsets[code as usize] += 1;
        }
        for end in offsets {
            if start < end {
                visit(&rows[start as usize..end as usize])?;
            }
            start = end;
        }
        Ok(())
    }
}

#[derive(Clone)]
pub(crate) struct Column {
    pub codes: Rc<Codes>,
    /// One for each code.
    pub cells: Rc<Vec<Cell>>,
}

impl Column {
    pub fn from_cells(cells: Vec<Cell>) -> Self {
        Self { codes: Codes::create_identity(cells.len()), cells: Rc::new(cells) }
    }

    /// Calls `compute(code, row)` for each code that a row has.
    pub fn from_codes(codes: Rc<Codes>, mut compute: impl FnMut(u32, u32) -> Result<Cell>) -> Result<Self> {
        let mut cells = Vec::with_capacity(codes.count_codes());
        for (code, row) in (0..).zip(codes.list_sample_rows()) {
            let cell = row.map_or(Ok(Cell::NULL), |row| compute(code, row))?;
            check_step(cell.estimate_work())?;
            cells.push(cell);
        }
        Ok(Self { codes, cells: Rc::new(cells) })
    }

    #[inline]
    pub fn get_cell(&self, row: u32) -> &Cell {
        &self.cells[self.codes.row_codes[row as usize] as usize]
    }

    pub fn list_true_rows(&self) -> Vec<u32> {
        let flags = Vec::from_iter(self.cells.iter().map(|cell| cell.get_boolean() == Some(true)));
        let (mut rows, mut row_count) = (vec![0; self.codes.row_codes.len()], 0);
        for (row, &code) in (0..).zip(&self.codes.row_codes) {
            rows[row_count] = row;
            row_count += usize::from(flags[code as usize]);
        }
        rows.truncate(row_count);
        rows
    }

    /// Codes that are equal exactly if the cells are.
    pub fn compute_distinct_codes(&self) -> Result<Rc<Codes>> {
        let (mut numbers, mut previous) = (HashMap::default(), None);
        let mut new_codes = vec![0; self.cells.len()];
        for ((cell, row), new_code) in
            self.cells.iter().zip(self.codes.list_sample_rows()).zip(&mut new_codes)
        {
            if row.is_some() {
                check_step(cell.estimate_work())?;
                let next_code = numbers.len() as u32;
                *new_code = match previous {
                    Some((previous_cell, code)) if previous_cell == cell => code,
                    _ => *numbers.entry(cell.get_values()).or_insert(next_code),
                };
                previous = Some((cell, *new_code));
            }
        }
        Ok(Codes::new(
            self.codes.row_codes.iter().map(|&code| new_codes[code as usize]).collect(),
            numbers.len(),
        ))
    }
}

#[derive(Clone)]
pub(crate) struct Batch {
    columns: HashMap<Slot, Column>,
    /// By origin: the number of stored rows that a row counts as. If `None`, each counts once.
    weights: Option<Rc<[u32]>>,
    /// Every row has the code 0.
    constant_codes: Rc<Codes>,
}

impl Batch {
    pub fn new(row_count: usize) -> Self {
        let sample_rows = vec![if row_count == 0 { NO_ROW } else { 0 }];
        Self {
            columns: HashMap::default(),
            weights: None,
            constant_codes: Rc::new(Codes { row_codes: vec![0; row_count], sample_rows }),
        }
    }

    pub fn count_rows(&self) -> u32 {
        self.constant_codes.row_codes.len() as u32
    }

    pub fn set_column(&mut self, slot: Slot, column: Column) {
        self.columns.insert(slot, column);
    }

    /// A slot that was never filled is null.
    pub fn get_column(&self, slot: Slot) -> Column {
        self.columns.get(&slot).cloned().unwrap_or_else(|| self.create_constant(Cell::NULL))
    }

    pub fn create_constant(&self, cell: Cell) -> Column {
        Column { codes: self.constant_codes.clone(), cells: Rc::new(vec![cell]) }
    }

    pub fn combine_codes<'a>(&self, codes: impl IntoIterator<Item = &'a Rc<Codes>>) -> Result<Rc<Codes>> {
        codes.into_iter().try_fold(self.constant_codes.clone(), |combined, codes| {
            check_step(if codes.count_codes() > 1 { codes.row_codes.len() } else { 1 })?;
            Ok(combined.combine_with(codes))
        })
    }

    /// Makes [`Self::list_origins`] refer to the present rows.
    pub fn track_origins(&mut self) {
        let codes = Codes::create_identity(self.count_rows() as usize);
        self.set_column(Slot::MAX, Column { codes, cells: Rc::default() });
    }

    /// For each row, its index when [`Self::track_origins`] was called.
    pub fn list_origins(&self) -> &[u32] {
        self.columns.get(&Slot::MAX).map_or(&[], |column| &column.codes.row_codes)
    }

    /// Only counts read the `weights`, which are parallel to the rows.
    pub fn set_weights(&mut self, weights: &[u32]) {
        self.track_origins();
        self.weights = Some(weights.into());
    }

    /// Returns a function from a row to its weight.
    pub fn create_weight_reader(&self) -> impl Fn(u32) -> u64 {
        let origins = self.list_origins();
        move |row| self.weights.as_ref().map_or(1, |weights| weights[origins[row as usize] as usize].into())
    }

    /// Replaces the rows by `rows`, which may repeat. Columns that shared their codes still do.
    pub fn select_rows(&mut self, rows: &[u32]) -> Result<()> {
        let (mut selected, mut codes_by_address) = (Self::new(rows.len()), HashMap::default());
        for (&slot, Column { codes, cells }) in &self.columns {
            check_step(rows.len() + codes.count_codes())?;
            let codes = codes_by_address.entry(Rc::as_ptr(codes)).or_insert_with(|| {
                Codes::new(
                    rows.iter().map(|&row| codes.row_codes[row as usize]).collect(),
                    codes.count_codes(),
                )
            });
            selected.set_column(slot, Column { codes: codes.clone(), cells: cells.clone() });
        }
        *self = Self { weights: self.weights.take(), ..selected };
        Ok(())
    }
}
