//! Changes to templates, lifecycle policies and resources.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Result, format_error, has_common_match};

use super::transaction::Transaction;
use super::work_budget::WorkBudget;
use crate::limits::{MAX_NAME_BYTES, MAX_NAMESPACE_BYTES};
use crate::names::*;
use crate::records::*;
use crate::types::*;

/// Bounds the time for which a new template holds the catalog to tens of milliseconds.
const MAX_PATTERN_COMPARISON_COUNT: usize = 1 << 20;

impl Transaction<'_> {
    pub fn put_template(
        &mut self,
        template: &Arc<Template>,
        required_components: &[String],
        must_be_new: bool,
    ) -> Result<()> {
        let Template { kind, name, .. } = &**template;
        validate_definition_name("template name", name)?;
        encode_definition("template", template)?;
        if template.patterns.is_empty() && *kind != TemplateKind::Component {
            return Err(format_error!(InvalidArgument, "template [{name}] has no index_patterns"));
        }
        // These would otherwise fail every write that creates an index.
        if template.definition.settings.home_shard_count == Some(0) {
            return Err(format_error!(
                InvalidArgument,
                "number_of_shards of template [{name}] must be at least 1"
            ));
        }
        template.definition.aliases.keys().try_for_each(|alias| validate_alias_name(alias))?;
        if must_be_new && self.get_state().templates.contains_key(&(*kind, name.clone())) {
            return Err(format_error!(InvalidArgument, "template [{name}] already exists"));
        }
        let templates = &self.get_state().templates;
        let is_missing =
            |name: &&String| !templates.contains_key(&(TemplateKind::Component, (*name).clone()));
        if let Some(name) = required_components.iter().find(is_missing) {
            return Err(format_error!(InvalidArgument, "the component template [{name}] does not exist"));
        }
        template.patterns.iter().try_for_each(|pattern| validate_template_pattern(pattern))?;
        self.check_template_precedence(template)?;
        self.set_entry(EntryKey::Template(*kind, name.clone()), Some(Entry::Template(template.clone())));
        Ok(())
    }

    /// Refuses a template that would leave it to the order of names which retention a new index gets.
    fn check_template_precedence(&self, template: &Template) -> Result<()> {
        let Template { kind, name, patterns, priority, definition, .. } = template;
        let get_retention = |settings: &IndexSettings| {
            (settings.retention, settings.lifecycle_policy.clone(), settings.other.contains_key("retention"))
        };
        let templates = &self.get_state().templates;
        // A shipper puts its template again at each start, and an earlier release may have accepted an overlap.
        if templates.get(&(*kind, name.clone())).is_some_and(|stored| {
            stored.patterns == *patterns && (&stored.source, stored.priority) == (&template.source, *priority)
        }) {
            return Ok(());
        }
        let is_conflict = |other: &&Arc<Template>| {
            let retentions =
                [definition, &other.definition].map(|definition| get_retention(&definition.settings));
            // Legacy templates all apply, so they conflict only in what both set.
            let has_conflicting_effect = *kind == TemplateKind::Composable
                || retentions[0] != retentions[1] && !retentions.contains(&(None, None, false));
            (other.kind, other.priority) == (*kind, *priority)
                && other.name != *name
                && has_conflicting_effect
        };
        let mut comparison_count = 0;
        for other in templates.values().filter(is_conflict) {
            comparison_count += patterns.len() * other.patterns.len();
            if comparison_count > MAX_PATTERN_COMPARISON_COUNT {
                return Err(format_error!(
                    LimitExceeded,
                    "template [{name}] has over {MAX_PATTERN_COMPARISON_COUNT} pairs of patterns with the other templates of priority [{priority}]"
                ));
            }
            let has_overlap =
                |pattern: &&String| other.patterns.iter().any(|other| has_common_match(pattern, other));
            if let Some(pattern) = patterns.iter().find(has_overlap) {
                return Err(format_error!(
                    InvalidArgument,
                    "template [{name}] has the index pattern [{pattern}] matching patterns from existing template [{}] that has the same priority [{priority}]; use a different {}",
                    other.name,
                    if *kind == TemplateKind::Legacy {
                        "order, since their retentions differ"
                    } else {
                        "priority"
                    }
                ));
            }
        }
        Ok(())
    }

    pub fn delete_templates(&mut self, kind: TemplateKind, pattern: &str) -> Result<()> {
        let templates = &self.get_state().templates;
        let names = templates.keys().filter(|key| key.0 == kind).map(|key| key.1.as_str());
        WorkBudget::create_exclusive().charge_pattern_list(pattern, names)?;
        let is_missing = |name: &&str| !templates.contains_key(&(kind, (*name).to_owned()));
        // As in an index expression, an exclusion needs an earlier wildcard.
        let wildcard_position = pattern.split(',').position(|term| term.contains('*')).unwrap_or(usize::MAX);
        let mut exact_names = pattern.split(',').enumerate().filter_map(|(position, term)| {
            let is_exclusion = term.starts_with('-') && position > wildcard_position;
            (!term.contains('*') && !is_exclusion).then_some(term)
        });
        if let Some(name) = exact_names.find(is_missing) {
            return Err(format_error!(NotFound, "template [{name}] is missing"));
        }
        let matches =
            templates.keys().filter(|key| key.0 == kind && matches_name_patterns(pattern.split(','), &key.1));
        let names: Vec<_> = matches.map(|(_, name)| name.clone()).collect();
        let mut components = templates.values().flat_map(|template| &template.composed_of);
        if let Some(name) = components.find(|name| kind == TemplateKind::Component && names.contains(name)) {
            return Err(format_error!(
                InvalidArgument,
                "component template [{name}] is still used by an index template"
            ));
        }
        names.into_iter().for_each(|name| self.set_entry(EntryKey::Template(kind, name), None));
        Ok(())
    }

    pub fn put_policy(&mut self, policy: &Arc<LifecyclePolicy>) -> Result<()> {
        validate_definition_name("policy name", &policy.name)?;
        encode_definition("lifecycle policy", policy)?;
        self.set_entry(EntryKey::Policy(policy.name.clone()), Some(Entry::Policy(policy.clone())));
        let indexes: Vec<_> =
            self.get_state().list_policy_indexes(&policy.name).map(|record| record.identity.uuid).collect();
        indexes.into_iter().try_for_each(|uuid| self.update_settings(uuid, &IndexSettings::default(), None))
    }

    pub fn delete_policy(&mut self, name: &str) -> Result<()> {
        if !self.get_state().policies.contains_key(name) {
            return Err(format_error!(NotFound, "Lifecycle policy not found: {name}"));
        }
        if self.get_state().list_policy_indexes(name).next().is_some() {
            return Err(format_error!(
                InvalidArgument,
                "Cannot delete policy [{name}]. It is in use by one or more indices"
            ));
        }
        self.set_entry(EntryKey::Policy(name.to_owned()), None);
        Ok(())
    }

    pub fn put_resource(
        &mut self,
        namespace: &str,
        key: &str,
        value: &Bytes,
        condition: &ResourceCondition,
    ) -> Result<()> {
        validate_length("resource namespace", namespace, MAX_NAMESPACE_BYTES)?;
        validate_length("resource key", key, MAX_NAME_BYTES)?;
        encode_definition("resource", value)?;
        let stored = self.get_state().resources.get(&(namespace.to_owned(), key.to_owned()));
        match condition {
            ResourceCondition::Absent if stored.is_some() => {
                Err(format_error!(VersionConflict, "[{key}] already exists in [{namespace}]"))
            }
            ResourceCondition::Equals(expected) if stored != Some(expected) => {
                Err(format_error!(VersionConflict, "[{key}] in [{namespace}] was changed or deleted"))
            }
            ResourceCondition::CountBelow { limit, ignored_keys }
                if self.get_state().count_resources(namespace, ignored_keys) >= *limit =>
            {
                Err(format_error!(VersionConflict, "[{namespace}] has its limit of {limit} keys"))
            }
            _ => {
                self.set_entry(
                    EntryKey::Resource(namespace.to_owned(), key.to_owned()),
                    Some(Entry::Resource(value.clone())),
                );
                Ok(())
            }
        }
    }
}
