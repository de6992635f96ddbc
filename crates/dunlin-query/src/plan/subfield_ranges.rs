//! Ranges on the text and keyword subfields that a pattern selects for undeclared fields.
//!
//! In Elasticsearch, a field whose first value is a number or a boolean has no such subfield. Here it has, and a range on
//! it would order 200 before 5. So at a path that a dynamic template selects, the range reads only the subfield's
//! strings, unless the field is [mixed](super::mixed).
//!
//! Invariant: a deletion takes only the rows that match in every [`SubfieldReading`].

use std::sync::Arc;

use dunlin_core::{HashSet, Result, format_error, matches_wildcard};
use dunlin_schema::Mapping;

use super::Compiler;
use super::field::{FieldClass, KEYWORD};
use super::node::{Node, PatternFields};
use super::predicate::compile_string_range;
use crate::Predicate;

/// The paths whose subfields a range reads without their numbers and booleans.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum SubfieldReading {
    TemplatePaths,
    AllPaths,
    Disabled,
}

#[derive(Debug)]
pub(crate) struct SubfieldRanges {
    reading: SubfieldReading,
    /// Each text or keyword node of the pattern, with the node that matches only its strings.
    string_nodes: Vec<(Arc<Node>, Arc<Node>)>,
    /// Replaces [`PatternFields::keyword`].
    string_keyword: Arc<Node>,
    mixed_paths: HashSet<String>,
    /// The mixed paths without a word that the pattern also selects by their own name.
    scalar_paths: HashSet<String>,
}

fn has_template(rules: &Mapping, path: &str) -> bool {
    rules.find_template_index(path).is_some()
        || [true, false].into_iter().any(|is_integer| rules.find_number_template(path, is_integer).is_some())
}

impl PatternFields {
    /// The node that replaces `node` in a subfield of the undeclared `path`.
    pub(super) fn select_subfield_node<'a>(&'a self, path: &str, node: &'a Node) -> &'a Node {
        let Some(ranges) = &self.subfield_ranges else { return node };
        let string_node = match ranges.string_nodes.iter().find(|pair| std::ptr::eq(node, &*pair.0)) {
            Some((_, string_node)) => string_node,
            None if std::ptr::eq(node, &self.keyword) => &ranges.string_keyword,
            None => return node,
        };
        if self.rules.find_field(path).is_some() || self.rules.find_value_options(path).has_text_scalars {
            return node;
        }
        if ranges.scalar_paths.contains(path) {
            return &Node::None;
        }
        let reads_scalars = ranges.reading == SubfieldReading::TemplatePaths
            && (ranges.mixed_paths.contains(path) || !has_template(&self.rules, path));
        if reads_scalars { node } else { string_node }
    }

    /// The name of a selected subfield of `path` for which [`Self::select_subfield_node`] reads only strings.
    fn find_string_subfield(&self, path: &str) -> Option<String> {
        let (ranges, mut fields) = (self.subfield_ranges.as_ref()?, Vec::new());
        self.collect_fields(path, &mut fields);
        let nodes = ranges.string_nodes.iter().map(|pair| &pair.1).chain([&ranges.string_keyword]);
        let (field, _) =
            fields.iter().find(|field| nodes.clone().any(|node| std::ptr::eq(field.1, &**node)))?;
        Some(field.format_name())
    }
}

impl Compiler<'_> {
    /// Sets `fields.subfield_ranges` if `predicate` is a range. `class_nodes` are the shared nodes of `fields`.
    pub(super) fn adapt_subfield_ranges(
        &mut self,
        fields: &mut PatternFields,
        class_nodes: &[(FieldClass, Arc<Node>)],
        predicate: &Predicate,
    ) -> Result<()> {
        let Predicate::Range { lower, .. } = predicate else { return Ok(()) };
        let has_multi_fields = fields.template_nodes.iter().flatten().any(|(suffix, _)| !suffix.is_empty());
        let may_read_scalars =
            has_multi_fields || fields.scalar_keyword.is_some() || !fields.pattern.ends_with('*');
        let reading = self.subfield_reading;
        if !may_read_scalars || fields.pattern.is_empty() || reading == SubfieldReading::Disabled {
            return Ok(());
        }
        let compile_node = |class| Result::<_>::Ok(compile_string_range(predicate, class)?.map(Arc::new));
        let Some(string_keyword) = compile_node(&FieldClass::Typed(KEYWORD))? else { return Ok(()) };
        let mut string_nodes = Vec::new();
        for (class, node) in class_nodes {
            string_nodes.extend(compile_node(class)?.map(|string_node| (node.clone(), string_node)));
        }
        fields
            .declared_nodes
            .extend(string_nodes.iter().map(|pair| &pair.1).chain([&string_keyword]).cloned());
        let (mut mixed_paths, mut scalar_paths) = (Vec::new(), HashSet::default());
        self.has_subfield_ranges = true;
        if fields.rules.rules.iter().any(|rule| rule.is_dynamic_template()) {
            // The part after the last period may be the start of a subfield's suffix.
            let prefix = fields.pattern.split('*').next().unwrap_or_default();
            let path_pattern = format!("{}*", prefix.rsplit_once('.').map_or(prefix, |(parent, _)| parent));
            let is_selected =
                |path: &&String| matches_wildcard(&path_pattern, path) && has_template(&fields.rules, path);
            mixed_paths.extend(self.mixed_paths.iter().filter(is_selected).cloned());
            let paths = self.scalar_paths.iter().filter(is_selected);
            scalar_paths.extend(paths.filter(|path| matches_wildcard(&fields.pattern, path)).cloned());
            self.inspect_path(&path_pattern).is_pattern = true;
            self.subfield_patterns.insert(path_pattern);
        }
        fields.subfield_ranges = Some(SubfieldRanges {
            reading,
            string_nodes,
            string_keyword,
            mixed_paths: HashSet::default(),
            scalar_paths,
        });
        // The text of every number sorts before a colon.
        if self.refuses_mixed_subfields
            && lower.as_ref().is_none_or(|bound| bound.value.text.as_str() < ":")
            && let Some(name) = mixed_paths.iter().find_map(|path| fields.find_string_subfield(path))
        {
            return Err(format_error!(
                InvalidArgument,
                "the pattern selects [{name}], where a range compares text, and that undeclared field has both strings and numbers or booleans; name the fields of this deletion"
            ));
        }
        if let Some(ranges) = &mut fields.subfield_ranges {
            ranges.mixed_paths.extend(mixed_paths);
        }
        Ok(())
    }
}
