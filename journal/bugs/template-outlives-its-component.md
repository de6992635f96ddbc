# A template could be stored while its component was deleted

- **Found by** a model's review while fixing the invalidation of keys.
- **Symptom.** By the code, both requests could succeed. New indexes then lacked the component's mapping and retention.
- **Cause.** The API checked the components in a read before the transaction.
- **Fix.** The transaction checks them.
- **Cost.** One message changed.
- **Test.** `template_and_deletion_of_its_component_exclude_each_other` in `dunlin-catalog`.
