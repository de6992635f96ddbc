# Patterns from stored templates

`CATEGORIZE` rebuilt and split every message, although a segment stores each message as a template and its variables.
