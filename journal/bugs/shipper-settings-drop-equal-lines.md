# The manual's shipper settings dropped equal lines

- **Found by** a model's run of Fluent Bit on 32,000 public log lines, of which 30,271 to 30,300 were stored in three runs.
- **Cause.** `Generate_ID` hashes the record, whose time has milliseconds. Equal lines of one millisecond get 409, which Fluent Bit takes for a success.
- **Fix.** No documented setting derives an id from content. `Offset_Key` with `Path_Key`, and `Time_Key_Nanos`, each stored all 32,000 lines. Both were rejected: the first
  exists only for files, and the second fails when a parser takes the time from the line.
- **Cost.** A retry after a 503 can store a line twice.
- **Other shippers.** By their source or documentation, Vector, Filebeat, Logstash and Fluentd send no id by default. The rsyslog configuration now turns off `$RepeatedMsgReduction`.
- **Tests.** `test_shippers_keep_equal_lines` runs every installed shipper, and `test_manual_derives_no_id_from_the_content_of_a_line` reads the others' settings.
