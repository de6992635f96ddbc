//! Rules out row groups without reading their columns: by identifier filters, ids and absent columns.

use dunlin_core::{DocumentId, GeneratedId, Result, TimeRange};
use dunlin_segment::{
    Bitmap, ChunkSource, ColumnInfo, FilterProbe, MissingChunks, ReadError, ReadResult, SegmentReader,
    ValueType,
};

use super::SegmentContext;
use super::evaluate::visit_selected_fields;
use crate::plan::field::Source;
use crate::plan::node::{FieldSelector, Leaf, Node, SelectedFields};

/// The rows of `segment` for each list of ids, ascending.
pub(crate) fn find_id_rows(
    id_lists: &[Vec<String>],
    context: &SegmentContext,
    segment: &SegmentReader,
    chunks: &dyn ChunkSource,
) -> ReadResult<Vec<Vec<u32>>> {
    let mut missing = MissingChunks::default();
    let mut row_lists = Vec::new();
    for ids in id_lists {
        let mut rows = Vec::new();
        for text in ids {
            if context.summary.client_id_count > 0 {
                rows.extend(
                    missing.record(segment.find_rows_by_client_id(chunks, text))?.into_iter().flatten(),
                );
            }
            let generated_id = GeneratedId::decode(text, context.index_uuid)
                .filter(|id| id.shard == context.summary.id.shard);
            let Some(id) = generated_id else { continue };
            // The metadata of any row of a group has the same chunks, so they come in the same round as the row's number.
            for index in segment.find_groups(TimeRange { start: id.timestamp, end: id.timestamp }) {
                missing.record(
                    segment.fetch_metadata(chunks, &[segment.get_group(index, chunks).get_first_row()]),
                )?;
            }
            if let Some(Some(row)) = missing.record(segment.find_row(chunks, id.timestamp, id.sequence))?
                && let Some(metadata) = missing.record(segment.fetch_metadata(chunks, &[row]))?
                && metadata.iter().any(|metadata| metadata.id == DocumentId::Generated(id))
            {
                rows.push(row);
            }
        }
        rows.sort_unstable();
        row_lists.push(rows);
    }
    missing.into_result().map(|()| row_lists)
}

/// What the leaves below a node read.
#[derive(Clone, Copy)]
pub(crate) enum LeafScope<'a> {
    /// No selector encloses the node.
    AnyPath,
    One(Source<&'a str>),
    Pattern(&'a FieldSelector),
}

pub(crate) struct GroupPruner<'a> {
    pub segment: &'a SegmentReader,
    pub chunks: &'a dyn ChunkSource,
    pub id_rows: &'a [Vec<u32>],
    /// The probes that may be used.
    pub probes: &'a [FilterProbe],
    /// Otherwise a probe of words is used only if its filter chunks are in memory.
    pub loads_word_chunks: bool,
    pub missing: MissingChunks,
}

impl<'a> GroupPruner<'a> {
    /// The row groups that may match `node`.
    pub fn find_groups(&mut self, node: &Node, scope: LeafScope) -> Result<Bitmap> {
        let group_count = self.segment.get_group_count() as u32;
        let mut groups = Bitmap::new_empty(group_count);
        match node {
            Node::None => {}
            Node::All(_) | Node::Slice { .. } | Node::Computed(_) => groups.invert(),
            Node::Leaf(leaf) => return self.find_leaf_groups(leaf, scope),
            Node::Ids(index) => {
                let indexes =
                    self.id_rows[*index].iter().filter_map(|&row| self.segment.find_group_of_row(row));
                indexes.for_each(|index| groups.insert(index as u32));
            }
            Node::Bool(node) => {
                if node.min_should_count == 0 {
                    groups.invert();
                } else {
                    node.should.iter().try_for_each(|node| {
                        self.find_groups(node, scope).map(|found| groups.union_with(&found))
                    })?;
                }
                for node in node.must.iter().chain(&node.filter) {
                    groups.intersect_with(&self.find_groups(node, scope)?);
                }
            }
            Node::Fields { selectors, .. } => {
                for selector in selectors {
                    let scope = match &selector.fields {
                        SelectedFields::One { source, .. } => LeafScope::One(source.borrow_path()),
                        SelectedFields::Pattern(_) => LeafScope::Pattern(selector),
                    };
                    selector.list_nodes().try_for_each(|node| {
                        self.find_groups(node, scope).map(|found| groups.union_with(&found))
                    })?;
                }
            }
            Node::ConstantScore(_) | Node::Boost(..) | Node::DisMax { .. } => {
                for node in node.list_positive_children() {
                    groups.union_with(&self.find_groups(node, scope)?);
                }
            }
        }
        Ok(groups)
    }

    /// The columns on which `leaf` is evaluated. Only those ever get a part sketch if the segment stores none.
    fn list_leaf_columns(&self, leaf: &Leaf, scope: LeafScope) -> Vec<ColumnInfo<'a>> {
        let mut columns = Vec::new();
        let mut add_source = |source: Source<&str>| {
            if let Source::Columns(path) = source {
                columns.extend(self.segment.find_columns(path));
            }
        };
        match scope {
            LeafScope::AnyPath => return self.segment.list_columns().collect(),
            LeafScope::One(source) => add_source(source),
            LeafScope::Pattern(selector) => visit_selected_fields(selector, self.segment, |field, node| {
                node.visit_positive_leaves(&mut |other| {
                    if std::ptr::eq(other, leaf) {
                        add_source(field.source);
                    }
                });
                Ok(())
            })
            .expect("the visitor returns no error"),
        }
        columns
    }

    fn find_leaf_groups(&mut self, leaf: &Leaf, scope: LeafScope) -> Result<Bitmap> {
        let group_count = self.segment.get_group_count() as u32;
        let (mut reads_strings, mut reads_others) = (false, false);
        let mut check_type = |value_type| match value_type {
            ValueType::String => reads_strings |= leaf.reads_type(value_type),
            _ => reads_others |= leaf.reads_type(value_type),
        };
        match (scope, leaf) {
            (LeafScope::One(Source::Columns(path)), _) => {
                self.segment.find_columns(path).for_each(|column| check_type(column.value_type))
            }
            (LeafScope::Pattern(_), _) if leaf.reads_only_other_types() => {
                self.list_leaf_columns(leaf, scope).iter().for_each(|column| check_type(column.value_type))
            }
            (LeafScope::AnyPath | LeafScope::Pattern(_), _) => {
                [ValueType::String, ValueType::Integer, ValueType::Boolean].into_iter().for_each(check_type)
            }
            (LeafScope::One(Source::Timestamp), Leaf::Values(_, values)) => {
                reads_others = values
                    .list_time_ranges()
                    .any(|range| range.overlaps(self.segment.get_summary().time_range));
            }
            _ => reads_others = true,
        }
        let mut groups = Bitmap::new_empty(group_count);
        if !reads_strings && !reads_others {
            return Ok(groups);
        }
        let text_probe = leaf.get_probe().filter(|probe| reads_strings && self.probes.contains(probe));
        let reads_columns = matches!(scope, LeafScope::One(Source::Columns(_)) | LeafScope::Pattern(_));
        let number_probes = (reads_others && reads_columns).then(|| leaf.create_number_probes()).flatten();
        let number_probes =
            number_probes.filter(|numbers| numbers.probes.iter().all(|probe| self.probes.contains(probe)));
        if number_probes.is_none() && (reads_others || text_probe.is_none()) {
            return Ok(Bitmap::new_full(group_count));
        }
        for probe in text_probe.into_iter().chain(number_probes.iter().flat_map(|numbers| &numbers.probes)) {
            let list_columns = || self.list_leaf_columns(leaf, scope);
            let candidates = match self.segment.find_candidate_groups_in(self.chunks, probe, list_columns) {
                Err(ReadError::NeedChunks(_)) if !probe.has_identifier() && !self.loads_word_chunks => None,
                result => self.missing.record(result)?,
            };
            groups.union_with(&candidates.unwrap_or_else(|| Bitmap::new_full(group_count)));
        }
        if let Some(numbers) = number_probes
            && (!numbers.covers_all_numbers() || reads_strings && text_probe.is_none())
        {
            let mut columns = self.list_leaf_columns(leaf, scope);
            columns.retain(|&column| {
                let has_text_probe = column.value_type == ValueType::String && text_probe.is_some();
                leaf.reads_type(column.value_type) && !has_text_probe && !numbers.covers_column(column)
            });
            groups.union_with(&Bitmap::from_predicate(group_count, |index| {
                let group = self.segment.get_group(index as usize, self.chunks);
                columns.iter().any(|column| group.has_column(column.id))
            }));
        }
        Ok(groups)
    }
}
