//! Finds the columns of a segment in which a clause on a field pattern can match.

use dunlin_segment::{ColumnInfo, ColumnList, LetterPairs, ValueType, tokenize};

use crate::plan::field::Source;
use crate::plan::node::{BoundField, FieldSelector, Leaf, Node, PatternFields};

impl Leaf {
    /// Whether every matching string has a token that satisfies `predicate`, as far as the leaf names its tokens.
    fn requires_token(&self, mut predicate: impl FnMut(&str) -> bool) -> bool {
        match self {
            Self::Phrase(phrase) if phrase.unsplit.is_none() => {
                phrase.tests.iter().filter_map(|test| test.get_exact_token()).any(predicate)
            }
            Self::Keyword { text, .. } => {
                let mut is_found = false;
                tokenize(text, |token, _| is_found = is_found || predicate(token));
                is_found
            }
            _ => false,
        }
    }

    /// False guarantees that no value of `column` matches.
    pub(super) fn may_match_column(&self, column: ColumnInfo, letter_pairs: Option<&LetterPairs>) -> bool {
        let lacks_token =
            |pairs: &LetterPairs| self.requires_token(|token| !pairs.may_have_token(column.id, token));
        self.reads_type(column.value_type)
            && !(column.value_type == ValueType::String && letter_pairs.is_some_and(lacks_token))
    }
}

impl FieldSelector {
    /// Whether [`LetterPairs`] can rule a column out.
    pub(super) fn has_words(&self) -> bool {
        let mut has_words = false;
        for node in self.list_nodes() {
            node.visit_positive_leaves(&mut |leaf| {
                has_words = has_words || leaf.requires_token(LetterPairs::can_exclude_token)
            });
        }
        has_words
    }
}

/// False guarantees that `node` matches no row of `field`.
fn may_match_field<'a>(
    node: &Node,
    field: BoundField,
    segment: impl ColumnList<'a>,
    letter_pairs: Option<&LetterPairs>,
) -> bool {
    let may_match = |node| may_match_field(node, field, segment, letter_pairs);
    match (node, field.source) {
        (Node::Leaf(leaf), Source::Columns(path)) => {
            segment.find_columns(path).into_iter().any(|column| leaf.may_match_column(column, letter_pairs))
        }
        _ if node.is_union_of_children() => node.list_positive_children().any(may_match),
        (Node::Bool(node), _) => node.must.iter().chain(&node.filter).all(may_match),
        _ => true,
    }
}

impl PatternFields {
    /// The paths of `segment` that the pattern may select, ascending and distinct.
    pub(super) fn list_paths<'a>(&self, segment: impl ColumnList<'a>) -> Vec<&'a str> {
        let get_path = |column: ColumnInfo<'a>| column.path;
        let mut paths: Vec<_> = match &self.matching_paths {
            Some(paths) => paths.iter().flat_map(|path| segment.find_columns(path)).map(get_path).collect(),
            None => {
                segment.find_columns_with_prefix(self.get_path_prefix()).into_iter().map(get_path).collect()
            }
        };
        paths.dedup();
        paths
    }

    /// Those of [`Self::list_paths`] with a selected field that may match.
    pub(super) fn list_matching_paths<'a>(
        &self,
        segment: impl ColumnList<'a>,
        letter_pairs: Option<&LetterPairs>,
    ) -> Vec<&'a str> {
        let (mut paths, mut fields) = (self.list_paths(segment), Vec::new());
        paths.retain(|path| {
            self.collect_fields(path, &mut fields);
            fields.drain(..).any(|(field, node)| may_match_field(node, field, segment, letter_pairs))
        });
        paths
    }

    /// Calls `visit` for each selected field of `paths`, with the node that tests it.
    pub(super) fn visit_fields<'a, Error>(
        &'a self,
        paths: &[&'a str],
        mut visit: impl FnMut(BoundField<'a>, &'a Node) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut fields = Vec::new();
        paths.iter().try_for_each(|path| {
            self.collect_fields(path, &mut fields);
            fields.drain(..).try_for_each(|(field, node)| visit(field, node))
        })
    }
}
