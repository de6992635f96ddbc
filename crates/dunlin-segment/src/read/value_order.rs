//! Recovers from the shapes the order of an array whose elements have several JSON types, and so are in several columns.

use super::{ColumnInfo, RowGroup};
use crate::shapes::Shapes;
use crate::{ReadResult, ValueType};

/// The order of the values at one path in one row group.
pub struct ValueOrder<'a> {
    shapes: Shapes<'a>,
    /// The position in the group and the type of each column at the path.
    columns: Vec<(usize, ValueType)>,
}

impl<'a> RowGroup<'a> {
    pub fn read_value_order(&self, path: &str) -> ReadResult<ValueOrder<'a>> {
        let find_position = |column: ColumnInfo| Some((self.find_position(column.id)?, column.value_type));
        let columns = self.reader.find_columns(path).filter_map(find_position).collect();
        Ok(ValueOrder { shapes: self.read_shapes()?, columns })
    }
}

impl ValueOrder<'_> {
    /// The type of each value of `row`, in the order of its source.
    pub fn list_value_types(&self, row: u32) -> impl Iterator<Item = ValueType> {
        let elements = self.shapes.get_element_range(self.shapes.row_shapes.get_u32(row));
        let slots = elements.map(|element| self.shapes.elements.get_u32(element));
        slots.filter(|&slot| self.shapes.get_format(slot).has_column()).filter_map(|slot| {
            let position = self.shapes.columns.get(slot) as usize;
            Some(self.columns.iter().find(|column| column.0 == position)?.1)
        })
    }
}
