# Failover with an hour of client ids
