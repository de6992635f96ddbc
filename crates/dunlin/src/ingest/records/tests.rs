use clap::Parser;
use serde_json::json;

use super::*;
use crate::ingest::container::DOCKER_PART_BYTES;
use crate::ingest::input::{InputFormat, read_lines};
use crate::ingest::line_time::TimeArguments;

#[derive(Parser)]
struct TestArguments {
    #[command(flatten)]
    time: TimeArguments,
}

fn create_reader(receiver: mpsc::Receiver<InputLine>, flags: &[&str], is_pipe: bool) -> RecordReader {
    let arguments = TestArguments::parse_from([&["ingest"], flags].concat()).time;
    RecordReader::new(
        receiver,
        TimeParser::new(arguments, "2026-01-10T00:00:00Z".parse().ok()),
        true,
        is_pipe,
    )
}

/// The records and notes of a file that was last changed on 2026-01-10.
async fn read_file(text: &str, flags: &[&str]) -> (Vec<Record>, Vec<String>) {
    read_file_with_format(text, flags, None).await
}

async fn read_file_with_format(
    text: &str,
    flags: &[&str],
    declared_format: Option<&str>,
) -> (Vec<Record>, Vec<String>) {
    let (sender, receiver) = mpsc::channel(20_000);
    let text = text.to_owned();
    tokio::task::spawn_blocking(move || read_lines(text.as_bytes(), InputFormat::Auto, None, &sender))
        .await
        .unwrap()
        .unwrap();
    let (mut reader, mut records) = (create_reader(receiver, flags, false), Vec::new());
    reader.parser.declared_format =
        declared_format.map(|format| dunlin_date::DateFormat::parse(format).unwrap());
    reader.wait_for_first_line().await;
    while let Some(record) = reader.read_record().await {
        records.push(record);
    }
    (records, reader.list_notes())
}

/// A refusal is a string.
async fn read_documents(text: &str, flags: &[&str]) -> Vec<Value> {
    let documents = read_file(text, flags).await.0.into_iter().map(|(_, document)| document);
    documents
        .map(|document| document.map_or_else(Value::String, |json| serde_json::from_str(&json).unwrap()))
        .collect()
}

/// Asserts that `line` gets the current time as `@timestamp`, and is otherwise equal to `expected`.
async fn assert_read_time(line: &str, flags: &[&str], expected: Value) {
    let start_time = Timestamp::now();
    let mut documents = read_documents(line, flags).await;
    let time = documents[0].as_object_mut().unwrap().remove(TIMESTAMP_FIELD).unwrap();
    assert!(time.as_str().unwrap().parse::<Timestamp>().unwrap() >= start_time, "{line}");
    assert_eq!(documents, [expected]);
}

async fn read_field(text: &str, flags: &[&str], field: &str) -> Value {
    read_documents(text, flags).await.iter().map(|document| document[field].clone()).collect()
}

#[tokio::test]
async fn reads_the_time_of_each_format() {
    for line in [
        "Jan  2 03:04:05 EST sshd[1]: a host that is named as a zone",
        "<34>Jan 02 03:04:05 host su: failed",
        "<165>1 2026-01-01T20:04:05.000-07:00 host app - - started",
        "Fri 2026-01-02 04:04:05 CET host systemd[1]: started",
        "1767323045.000000 host systemd[1]: started",
        r#"::1 - ann [02/Jan/2026:08:34:05 +0530] "GET / HTTP/1.1" 200 5"#,
        r#"a.example:80 10.0.0.1 - - [02/Jan/2026:03:04:05 +0000] "GET / HTTP/1.1" 200 5"#,
        "[Fri Jan 02 03:04:05.000000 2026] [core:error] failed",
        "Fri Jan  2 03:04:05 UTC 2026 done",
        "Thu Jan  1 10:04:05 PM EST 2026 done",
        "Thu 01 Jan 2026 07:04:05 PM PST done",
        "Jan 02, 2026 3:04:05\u{202f}AM a.B run",
        "2026-01-02 12:04:05 pm +0900: done",
        "2026-01-02 03:04:05 PM2 log: started",
        "[02-Jan-2026 12:04:05 Asia/Tokyo] PHP Warning",
        "[2026-01-02 03:04:05,000: INFO/MainProcess] ready",
        "2026-01-02 08:34:05 GMT+5:30 done",
        "Jan  2 04:04:05.000 CET: %SYS-5-CONFIG_I: configured",
        "Jan  2 04:04:05 CET 2026 done",
        "Jan  2 03:04:05 pm sshd[1]: a host that is named pm",
        "Jan  2 03:04:05 2021-node sshd[1]: a host that starts with a year",
        "E0102 03:04:05.000000    2021 main.go:7] failed",
        "2026-01-02 03:04:05,500,GET",
        "2026-01-02 03:04:05,10.0.0.1,GET",
        "ts=2026-01-02T03:04:05Z time=12ms",
        "2026/01/02 03:04:05 [error] 7#7: failed",
        "2026-01-02 03:04:05,000 - INFO - expires 2030-01-01 00:00:00",
        "[main] INFO [2026-01-02T04:04:05+01] started",
        "I, [2026-01-02T03:04:05.000000 #1]  INFO -- : started",
        "1:M 02 Jan 2026 03:04:05.000 * ready",
        "E0102 03:04:05.000000       1 main.go:7] failed",
        r#"level=info msg="a \" ts=2001-01-01T00:00:00Z" ts=2026-01-02T03:04:05Z t=5"#,
        r#"time="2026-01-02 03:04:05" level=info"#,
        r#"time=2026-01-02T03:04:05Z msg="replayed 1.2.3.4 - - [01/Jan/2001:00:00:00 +0000] GET /""#,
        "2026-01-02T03:04:05.000000000Z stderr F failed",
        r#"{"log":"started\n","stream":"stdout","time":"2026-01-02T03:04:05Z"}"#,
        r#"{"__REALTIME_TIMESTAMP":"1767323045000000","MESSAGE":"started"}"#,
        r#"{"time":0.25,"ts":1767323045.0,"ratio":NaN}"#,
        r#" {"time":1767323045000,"@timestamp":null}"#,
        r#"{"t":{"$date":"2026-01-02T03:04:05.000+00:00"}}"#,
    ] {
        assert_eq!(read_field(line, &[], "@timestamp").await, json!(["2026-01-02T03:04:05Z"]), "{line}");
    }
    let start_time = Timestamp::now();
    let times = read_field("the key expired 2020-01-02 03:04:05", &[], "@timestamp").await;
    assert!(times[0].as_str().unwrap().parse::<Timestamp>().unwrap() >= start_time);
    assert_read_time(r#"{"time":12}"#, &[], json!({"time": 12})).await;
    for line in ["{}", " { } ", r#"{"@timestamp":null}"#, r#"{"@timestamp":[ ]}"#] {
        assert_read_time(line, &[], json!({})).await;
    }
}

#[tokio::test]
async fn joins_indented_json_to_its_text_record() {
    let event = "2026-01-02 03:04:05 ERROR invalid body:\n  {\"time\":\"2019-01-01T00:00:00Z\"}\n\tat a.B.run(B.java:1)";
    let text = format!("{event}\n{{\"message\":\"a\"}}\n  {{\"message\":\"b\"}}");
    assert_eq!(read_field(&text, &[], "message").await, json!([event, "a", "b"]));
    let text = "banner\n {\"n\":1}\n {\"time\":\"2026-01-02T03:04:05Z\",\"message\":\"a\"}";
    assert_eq!(read_field(text, &[], "message").await, json!(["banner\n {\"n\":1}", "a"]));
}

#[tokio::test]
async fn infers_years_and_applies_overrides() {
    let syslog = "Dec 31 23:59:59 a\nJan  1 00:00:00.5 b\nno time";
    for (text, flags, expected_times) in [
        (
            syslog,
            &[][..],
            &["2025-12-31T23:59:59Z", "2026-01-01T00:00:00.5Z", "2026-01-01T00:00:00.500000001Z"][..],
        ),
        (
            syslog,
            &["--year", "2019"],
            &["2019-12-31T23:59:59Z", "2020-01-01T00:00:00.5Z", "2020-01-01T00:00:00.500000001Z"],
        ),
        (
            "Mar 10 00:00:00 a\nDec 31 19:00:00 unset\nJan  2 00:00:00 unset\nMar 11 00:00:00 b",
            &["--year", "2019"],
            &["2019-03-10T00:00:00Z", "2019-12-31T19:00:00Z", "2020-01-02T00:00:00Z", "2019-03-11T00:00:00Z"],
        ),
        (
            "Jan 10 00:00:00 a\nSep 10 00:00:00 b\nJan 15 00:00:00 c\nOct 10 00:00:00 d",
            &["--year", "2019"],
            &["2019-01-10T00:00:00Z", "2019-09-10T00:00:00Z", "2020-01-15T00:00:00Z", "2020-10-10T00:00:00Z"],
        ),
        (
            "2025-10-26 02:40:00 a\n2025-10-26 02:39:59 late\n2025-10-26 02:20:00 b\n2025-10-26 02:50:00 c",
            &["--time-zone", "Europe/Paris"],
            &["2025-10-26T00:40:00Z", "2025-10-26T00:39:59Z", "2025-10-26T01:20:00Z", "2025-10-26T01:50:00Z"],
        ),
        (
            "Dec 31 00:00:00 a\nJan  1 00:00:00 b\nDec 30 00:00:00 late\nJan  9 00:00:00 c",
            &["--year", "2019"],
            &["2019-12-31T00:00:00Z", "2020-01-01T00:00:00Z", "2019-12-30T00:00:00Z", "2020-01-09T00:00:00Z"],
        ),
        (
            "Dec 20 00:00:00 a\nJan  8 00:00:00 b\nDec 31 00:00:00 late\nJan  9 00:00:00 c",
            &["--year", "2019"],
            &["2019-12-20T00:00:00Z", "2020-01-08T00:00:00Z", "2019-12-31T00:00:00Z", "2020-01-09T00:00:00Z"],
        ),
        ("Feb 29 00:00:00 a", &[], &["2024-02-29T00:00:00Z"]),
        (
            "2026-07-01 12:00:00 a\n2026-07-01T12:00:00Z b",
            &["--time-zone", "Europe/Paris"],
            &["2026-07-01T10:00:00Z", "2026-07-01T12:00:00Z"],
        ),
        ("node 081109 203615 INFO", &["--time-format", "%y%m%d %H%M%S"], &["2008-11-09T20:36:15Z"]),
        (
            r#"{"@timestamp":"2020-01-01","a":{"at":1767323045}}"#,
            &["--time-field", "a.at"],
            &["2026-01-02T03:04:05Z"],
        ),
    ] {
        assert_eq!(read_field(text, flags, "@timestamp").await, json!(expected_times), "{text} {flags:?}");
    }
    let documents = read_documents("{}", &["--time-field", "at"]).await;
    assert_eq!(documents, ["--time-field [at] is missing or holds no valid time"]);
    assert_read_time(r#"{"ts":1767323045}"#, &["--no-parse-time"], json!({"ts": 1767323045})).await;
    let expected = json!({"time": "2026-01-02T03:04:05Z", "stream": "stdout", "message": "a"});
    assert_read_time("2026-01-02T03:04:05Z stdout F a", &["--no-parse-time"], expected).await;
}

#[tokio::test]
async fn epoch_format_skips_implausible_numbers() {
    let flags = ["--time-format=%s"];
    for line in ["retry 3 of 5", "200 OK", "104857600 bytes copied", "offset -1767323045", "id 9876543210"] {
        let times = read_field(&format!("1767323045 started\n{line}"), &flags, "@timestamp").await;
        assert_eq!(times, json!(["2026-01-02T03:04:05Z", "2026-01-02T03:04:05.000000001Z"]), "{line}");
    }
    for line in ["version 2", "3 workers", "limit 104857600", r#"{"time":12}"#] {
        assert_eq!(read_documents(line, &flags).await, ["no date matches --time-format [%s]"], "{line}");
    }
    for (text, expected_times) in [
        ("worker 7 1767323045 started", &["2026-01-02T03:04:05Z"][..]),
        (r#"{"time":12,"ts":1767323045}"#, &["2026-01-02T03:04:05Z"]),
        ("915148800 a\n915148801 b", &["1999-01-01T00:00:00Z", "1999-01-01T00:00:01Z"]),
        ("1000000000 a\n999999999 late", &["2001-09-09T01:46:40Z", "2001-09-09T01:46:39Z"]),
        ("{\"ts\":1767323045}\n{\"ts\":915148800}", &["2026-01-02T03:04:05Z", "1999-01-01T00:00:00Z"]),
        (r#"{"@timestamp":12}"#, &["1970-01-01T00:00:12Z"]),
    ] {
        assert_eq!(read_field(text, &flags, "@timestamp").await, json!(expected_times), "{text}");
    }
    for line in ["at=12", r#"{"at":12}"#] {
        let times = read_field(line, &["--time-format=%s", "--time-field=at"], "@timestamp").await;
        assert_eq!(times, json!(["1970-01-01T00:00:12Z"]), "{line}");
    }
}

#[tokio::test]
async fn joins_stack_traces_with_their_first_lines() {
    let records = [
        "2026-01-02 03:04:05 ERROR failed\njava.io.IOException: closed\n\tat a.B.c(B.java:1)\nCaused by: a.Fault\n\t... 3 more",
        "TypeError: x is not a function\n    at main (a.js:1:1)",
        "ERROR:root:failed\nTraceback (most recent call last):\n  File \"a.py\"\nKeyError: 1\n\n\
         During handling of the above exception, another exception occurred:\n\n\
         Traceback (most recent call last):\n  File \"a.py\"\nsocket.timeout: late",
        "panic: nil map\n\ngoroutine 1 [running]:\nmain.(*A).run(0x1, 0x2)\n\t/a.go:1 +0x1\ncreated by main.main\n\t/a.go:2",
        "another line",
        " 2026-01-02 03:04:06 indented, with its own time",
    ];
    assert_eq!(read_field(&records.join("\n"), &[], "message").await, json!(records));

    let lines = ["stderr F failed", "stdout P sp", "stderr F \tat a", "stdout F lit", "stdout F next"];
    let text = lines.map(|line| format!("2026-01-02T03:04:05Z {line}\n")).concat();
    assert_eq!(read_field(&text, &[], "message").await, json!(["split", "next", "failed\n\tat a"]));

    let part = "x".repeat(DOCKER_PART_BYTES);
    let format_line =
        |log| format!("{}\n", json!({"log": log, "stream": "stdout", "time": "2026-01-02T03:04:05Z"}));
    let text = ["failed\n", "\tat a\n", &part, "y\n"].map(format_line).concat();
    assert_eq!(read_field(&text, &[], "log").await, json!(["failed\n\tat a\n", part + "y\n"]));
}

#[tokio::test]
async fn notes_a_zone_that_was_not_applied() {
    for (line, zone, expected_note_count) in [
        ("2026-01-02 03:04:05 CST a", "UTC", 1),
        ("2026-01-02 03:04:05 CST a", "Asia/Shanghai", 0),
        ("Fri Jan  2 03:04:05 CLST 2026 a", "UTC", 1),
        ("2026-01-02 03:04:05 INFO a", "UTC", 0),
        (r#"{"@timestamp":"02/01/2026 03:04"}"#, "Asia/Tokyo", 1),
    ] {
        assert_eq!(
            read_file(line, &["--time-zone", zone]).await.1.len(),
            expected_note_count,
            "{line} {zone}"
        );
    }
}

#[tokio::test]
async fn distinguishes_signed_quantity_from_zone_offset() {
    let quantities =
        [" +10% load", " -12°C", " -05°C", " -12 °C", " +10 % load", " +1000%", " -1200€", " -11℃"];
    let ambiguous_numbers = [" +10/s", " +12/-3 lines", " -1000/5000", " +01/-02", " +1000/INFO"];
    let padded_offsets =
        [" +0200/INFO", " +0200/512", " +02:00/512", " +02/postgres", " +0200%SYS-5", " +02%app", " +02$ ls"];
    let other_offsets = ["+10/P1D", " GMT+10/a", " +10:00/a", " +10 %SYS-5", " +1000 $ ls", " +1000 /a"];
    let delimited_offsets =
        ["", " a", "\ta", "] a", ") a", ": a", ",5,a", ";a", "|a", "\"", "-a", "[1]", "│a"]
            .map(|rest| format!(" +1000{rest}"));
    for (suffixes, expected_hour, expected_note_count) in [
        (&quantities[..], 12, 0),
        (&ambiguous_numbers, 12, 1),
        (&padded_offsets, 10, 0),
        (&other_offsets, 2, 0),
        (&delimited_offsets.each_ref().map(String::as_str), 2, 0),
    ] {
        for suffix in suffixes {
            let line = format!("2026-01-02 12:00:00{suffix}");
            let expected_times = json!([format!("2026-01-02T{expected_hour:02}:00:00Z")]);
            assert_eq!(read_field(&line, &[], "@timestamp").await, expected_times, "{line}");
            assert_eq!(read_file(&line, &[]).await.1.len(), expected_note_count, "{line}");
        }
    }
    assert_eq!(
        read_field("Jan  2 03:04:05 2019%SYS-5", &[], "@timestamp").await,
        json!(["2019-01-02T03:04:05Z"])
    );
    assert_eq!(
        read_field("Jan  2 03:04:05 2000°C", &[], "@timestamp").await,
        json!(["2026-01-02T03:04:05Z"])
    );
}

#[tokio::test]
async fn rewrites_timestamp_member_only_for_a_zone_or_a_tie() {
    let format_line = |value| format!(r#"{{"@timestamp":{value},"a":1.50}}"#);
    for (value, expected_first, expected_second) in [
        (r#""2026-01-02T12:00""#, r#""2026-01-02T03:00:00Z""#, r#""2026-01-02T03:00:00.000000001Z""#),
        (r#""02\/Jan\/2026:12:00:00""#, r#""2026-01-02T03:00:00Z""#, r#""2026-01-02T03:00:00.000000001Z""#),
        (r#""2026-01-02T12:00:00.50+01:00""#, "", r#""2026-01-02T12:00:00.500000001+01:00""#),
        (r#""Fri Jan  2 03:00:00 UTC 2026""#, "", ""),
        ("1767323045000", "", ""),
        ("1767323045.5", "", ""),
        (r#""yesterday""#, "", ""),
    ] {
        let text = format!("{0}\n{0}", format_line(value));
        let expected = [(1, expected_first), (2, expected_second)].map(|(number, new_value)| {
            (number, Ok(format_line(if new_value.is_empty() { value } else { new_value })))
        });
        assert_eq!(read_file(&text, &["--time-zone", "Asia/Tokyo"]).await.0, expected);
        let unchanged = [1, 2].map(|number| (number, Ok(format_line(value))));
        assert_eq!(read_file(&text, &["--no-parse-time"]).await.0, unchanged);
    }
}

#[tokio::test]
async fn declared_format_reads_the_time_of_each_line() {
    const DAY_FIRST: &str = "yyyy-dd-MM'T'HH:mm:ss[.SSSSSSSSS][XXX]";
    let (zone_flag, field_flag) = ("--time-zone=+02:00", "--time-field=@timestamp");
    for (pattern, value, flags) in [
        (DAY_FIRST, "2026-05-01T12:00:00", &[][..]),
        (DAY_FIRST, "2026-05-01T14:00:00", &[zone_flag]),
        (DAY_FIRST, "2026-05-01T13:00:00+01:00", &[zone_flag]),
        (DAY_FIRST, "2026-05-01T14:00:00", &[zone_flag, field_flag]),
        (DAY_FIRST, "2026/01/05 14:00:00", &[zone_flag]),
        (DAY_FIRST, "2026-01-05T12:00:00", &["--time-format=%Y-%m-%dT%H:%M:%S"]),
        ("yyyy-dd-MM'T'HH:mm:ss'Z'", "2026-05-01T12:00:00Z", &[zone_flag]),
        ("yyyy[-]dd[-]MM'T'HH[:]mm[:]ss[.SSSSSSSSS][X]", "20260501T140000", &[zone_flag]),
        ("yyyy-MM-dd'T'hh:mm:ssX", "2026-01-05 14:00:00", &[zone_flag]),
        ("yyyyMMddHHmmss", "20260105140000", &[zone_flag]),
        ("dd.MM.yyyy HH:mm", "05.01.2026 12:00", &[field_flag]),
        ("MMM dd HH:mm:ss", "Jan 05 12:00:00", &[field_flag]),
        ("epoch_millis", "1767614400", &[field_flag]),
        ("epoch_second", "1767614400", &[zone_flag]),
    ] {
        let text = format!("{0}\n{0}\nan undated line", json!({"@timestamp": value}));
        let format = dunlin_date::DateFormat::parse(pattern).unwrap();
        let (records, _) = read_file_with_format(&text, flags, Some(pattern)).await;
        assert_eq!(records.len(), 3);
        for (_, document) in records {
            let document = document.unwrap();
            let time = dunlin_segment::validate_document_with_format(document.as_bytes(), Some(&format));
            assert_eq!(
                time.unwrap().unwrap() / 1_000,
                1_767_614_400_000_000,
                "{pattern} {flags:?} {document}"
            );
        }
    }
    let pattern = "yyyy[-]dd[-]MM'T'HH[:]mm[:]ssX||dd/MMM/yyyy:mm:HH:ss Z";
    let (_, notes) = read_file_with_format("2026-01-05 12:00:00 started", &[], Some(pattern)).await;
    assert!(notes[0].starts_with("1 lines got a wrong time"), "{notes:?}");
}

#[tokio::test]
async fn date_in_a_continuation_line_is_data() {
    let records = [
        "2026-01-02 03:04:05 ERROR failed\n  (\"2026-01-02 03:04:05\", 2)\n  2019-03-01 10:00:00 | a\n  \
         2030-03-01 10:00:00 | b\nCaused by: a.Fault: [02/Jan/2026:03:04:05 +0000]",
        " INFO 2025-01-02 03:04:05 a right-aligned level\n\tat a.B.c(B.java:1)",
        "12345 2026-01-02 03:04:06 a process id",
        "  987 2026-01-09 03:04:06 a right-aligned process id",
        "  987 2026-01-01 03:04:06 an earlier line",
    ];
    assert_eq!(read_field(&records.join("\n"), &[], "message").await, json!(records));
}

#[tokio::test]
async fn joins_container_lines_of_one_source_that_are_close_in_time() {
    let large_log = "x".repeat(DOCKER_PART_BYTES);
    let lines = [
        ("a", 0, "F", "failed"),
        ("b", 0, "P", "sp"),
        ("a", 1, "F", "\tat a"),
        ("b", 9, "F", "lit"),
        ("a", 2, "F", "\tat b"),
        ("a", 4, "F", "\tlate"),
        ("c", 5, "F", &large_log),
        ("c", 5, "F", " INFO a right-aligned level"),
    ];
    let format_line = |(pod, second, tag, log)| {
        let time = format!("2026-01-02T03:04:0{second}Z");
        json!({"date": second, "time": time, "stream": "stdout", "_p": tag, "log": log, "pod": pod})
            .to_string()
    };
    let expected =
        json!(["failed\n\tat a\n\tat b", large_log, "\tlate", "split", " INFO a right-aligned level"]);
    assert_eq!(read_field(&lines.map(format_line).join("\n"), &[], "log").await, expected);
}

#[tokio::test]
async fn open_records_are_bounded_in_number_and_age() {
    let format_line =
        |pod| format!(r#"{{"log":"a","stream":"stdout","time":1767323045,"pod":{pod}}}"#) + "\n";
    let (records, _) = read_file(&String::from_iter((0..1_000).map(format_line)), &[]).await;
    assert_eq!(records.len(), 1_000);
    assert!(
        records[..1_000 - MAX_OPEN_RECORD_COUNT].iter().zip(1..).all(|(record, number)| record.0 == number)
    );

    let (records, _) = read_file(&(format_line(1) + &format_line(0).repeat(11_000)), &[]).await;
    assert_eq!(
        records.iter().position(|(number, _)| *number == 1),
        Some(MAX_INTERLEAVED_LINE_COUNT as usize)
    );
}

#[tokio::test(start_paused = true)]
async fn record_from_a_busy_pipe_is_closed_at_its_own_deadline() {
    for (later_line, expected_delay) in
        [("stdout F a", CONTINUATION_TIMEOUT), ("stderr F \ta", RECORD_TIMEOUT)]
    {
        let (sender, receiver) = mpsc::channel(16);
        let (mut reader, start_time) = (create_reader(receiver, &[], true), Instant::now());
        tokio::spawn(async move {
            for number in 1..100 {
                let text = format!(
                    "2026-01-02T03:04:05Z {}",
                    if number == 1 { "stderr F failed" } else { later_line }
                );
                let _ = sender.send(InputLine { number, content: Ok(LineContent::Text(text)) }).await;
                tokio::time::sleep(Duration::from_millis(110)).await;
            }
        });
        while reader.read_record().await.unwrap().0 != 1 {
            assert_eq!(reader.get_first_pending_number(), 1);
        }
        assert_eq!(start_time.elapsed(), expected_delay);
    }
}

#[tokio::test]
async fn keeps_the_escapes_of_a_container_line() {
    let members = r#""log":"\u003cb\/\n","stream":"stdout","time":"2026-01-02T03:04:05Z"}"#;
    let expected = format!(r#"{{"@timestamp":"2026-01-02T03:04:05Z",{members}"#);
    assert_eq!(read_file(&format!("{{{members}"), &[]).await.0, [(1, Ok(expected))]);
}

#[tokio::test]
async fn time_field_accepts_the_forms_of_the_server() {
    for (value, expected) in [
        (json!("2026-01-02"), "2026-01-01T23:00:00Z"),
        (json!("2026/01/02"), "2026-01-01T23:00:00Z"),
        (json!("2026-01-02T03"), "2026-01-02T02:00:00Z"),
        (json!("2026-01-02T03:04"), "2026-01-02T02:04:00Z"),
        (json!(["2026-01-02T03:04:05Z"]), "2026-01-02T03:04:05Z"),
        (json!([1_767_323_045]), "2026-01-02T03:04:05Z"),
    ] {
        let flags = ["--time-field", "@timestamp", "--time-zone", "Europe/Paris"];
        let documents = read_documents(&json!({"@timestamp": value}).to_string(), &flags).await;
        assert_eq!(documents, [json!({"@timestamp": expected})], "{value}");
    }
}

#[tokio::test]
async fn invalid_json_gets_its_own_time_and_a_note() {
    let invalid_lines = [
        r#"{"@timestamp":"2026-01-02T00:00:00Z","message":"truncated he"#,
        r#"{"agent":"\x22probe\x22","time_local":"03/Jan/2026:01:00:00 +0100"}"#,
        "{\"message\":\"raw\ttab\",\"body\":{\"time\":\"2020-01-01T00:00:00Z\"},\"ts\":1767484800,}",
    ];
    let text = format!("{{\"@timestamp\":\"2026-01-01T00:00:00Z\"}}\n{}", invalid_lines.join("\n"));
    let expected_times = [1, 2, 3, 4].map(|day| format!("2026-01-0{day}T00:00:00Z"));
    assert_eq!(read_field(&text, &[], "@timestamp").await, json!(expected_times));
    assert_eq!(read_field(&text, &[], "message").await[1], invalid_lines[0]);
    assert!(read_file(&text, &[]).await.1[0].starts_with("3 lines are invalid JSON"));
}

#[tokio::test]
async fn reads_csv_as_fields() {
    let text = "\u{feff}status,CreatedTime,id,message\r\n504,2026-01-02 03:04:05,007,\"a \"\"b\"\"\n\n c\"\r\n,,,\r\n";
    let expected = json!({
        "@timestamp": "2026-01-02T03:04:05Z",
        "status": 504,
        "CreatedTime": "2026-01-02 03:04:05",
        "id": "007",
        "message": "a \"b\"\n\n c",
    });
    for delimiter in [",", ";", "\t"] {
        assert_eq!(json!(read_documents(&text.replace(',', delimiter), &[]).await), json!([expected]));
    }
    let expected = json!([{"@timestamp": "2026-01-02T03:04:05Z", "a": "-5", "b": 1}]);
    for text in [
        "\"'@timestamp\",a,b\n2026-01-02T03:04:05Z,\"'-5\",1",
        "@timestamp, a, b\n2026-01-02T03:04:05Z, '-5, 1",
    ] {
        assert_eq!(json!(read_documents(text, &[]).await), expected);
    }
    let text = "time,message\n2026-01-02 03:04:05,a,b\ntime,message\n2026-01-02 03:04:06,\"open\nrest";
    let expected = json!([
        {"@timestamp": "2026-01-02T03:04:05Z", "message": "2026-01-02 03:04:05,a,b"},
        {"@timestamp": "2026-01-02T03:04:06Z", "time": "2026-01-02 03:04:06", "message": "\"open"},
        {"@timestamp": "2026-01-02T03:04:06.000000001Z", "message": "rest"},
    ]);
    assert_eq!(json!(read_documents(text, &[]).await), expected);
    assert!(read_file(text, &[]).await.1[1].starts_with("2 lines do not have one cell"));
    for line in [
        "INFO,main,started",
        "INFO|update|started",
        "RUNTIME,ready",
        "Out of time, retrying",
        "Checking for an update",
        "2026-01-02 03:04:05,time",
    ] {
        assert_eq!(read_field(line, &[], "message").await, json!([line]));
    }
}

#[tokio::test]
async fn reads_csv_time_from_two_columns_or_in_kibana_format() {
    for text in [
        "date\ttime\tmessage\n2026-01-02\t03:04:05.123\ta",
        "Id,Date,Time\n1,2026-01-02,\"03:04:05,123\"",
        "\"@timestamp\",message\n\"Jan 2, 2026 @ 03:04:05.123\",a",
    ] {
        assert_eq!(read_field(text, &[], "@timestamp").await, json!(["2026-01-02T03:04:05.123Z"]), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn unclosed_csv_quote_withholds_no_row_of_a_pipe() {
    for is_stopped in [false, true] {
        let (sender, receiver) = mpsc::channel(10);
        let (thread_sender, text) = (sender.clone(), "time,message\n1,\"cut\n2,later\n");
        let read_text = move || read_lines(text.as_bytes(), InputFormat::Auto, None, &thread_sender);
        std::thread::spawn(read_text).join().unwrap().unwrap();
        let mut reader = create_reader(receiver, &[], true);
        if is_stopped {
            reader.stop_notification.notify_one();
        }
        for expected_number in [2, 3] {
            let record = tokio::time::timeout(2 * RECORD_TIMEOUT, reader.read_record()).await.unwrap();
            assert_eq!(record.unwrap().0, expected_number);
        }
    }
}

#[tokio::test]
async fn csv_duration_is_no_time() {
    for text in [
        "path,response_time,created_at\n/a,1500000000,2026-01-02 03:04:05",
        "path,response_time,created_at\n/a,2500,1767323040\n/b,1500000000,1767323045",
        "id,event_time,expires_at\n1,1767323045,1769999999",
        "id,created_at,deleted_at\n1,1767323040,2026-01-05 00:00:00\n2,1767323045,",
        "Date,Time,user,password_set_at\n2026-01-02,03:04:05,ann,2024-01-01T00:00:00Z",
        "date,time,devname,eventtime\n2026-01-01,19:04:05,fw1,1767323045000000000",
        "id,date,time,created_at\n1,2026-05-01,12:00:00,2026-01-02 03:04:05",
        "date,time,created_at\nMay 1,12:00:00,2026-01-02 03:04:05",
        "id,due_date,due_time,created_at\n1,2026-05-01,12:00:00,2026-01-02 03:04:05",
        "date,elapsed_time,created_at\n2026-01-02,00:00:07,2026-01-02 03:04:05",
    ] {
        let times = read_field(text, &[], "@timestamp").await;
        assert_eq!(times.as_array().unwrap().last().unwrap(), "2026-01-02T03:04:05Z", "{text}");
    }
}

#[tokio::test]
async fn empty_cell_makes_no_other_column_the_first() {
    for text in [
        "user,date,time,created_at\n,2026-05-01,12:00:00,2026-01-02 03:04:05",
        "date,user,time,created_at\n2026-05-01,,12:00:00,2026-01-02 03:04:05",
        "user,last_login,created_at\n,2020-01-01 00:00:00,2026-01-02 03:04:05",
        "path,response_time,created_at\n,1500000000,2026-01-02 03:04:05",
        "user,date,time\n,2026-01-02,03:04:05",
        "|when|expires_at|\n|2026-01-02 03:04:05|2027-01-01 00:00:00|",
        ",expires_at\n2026-01-02 03:04:05,2027-01-01 00:00:00",
    ] {
        assert_eq!(read_field(text, &[], "@timestamp").await, json!(["2026-01-02T03:04:05Z"]), "{text}");
    }
}

#[tokio::test]
async fn cell_after_empty_ones_dates_a_row_without_another_time() {
    let text = "Flag,Logged,Message,end_time\n,2026-01-02 03:04:05,started,";
    assert_eq!(read_field(text, &[], "@timestamp").await, json!(["2026-01-02T03:04:05Z"]));
}

#[tokio::test]
async fn previous_row_decides_the_repeated_hour() {
    for other_time in ["2024-01-01 00:00:00", "2027-01-01 00:00:00"] {
        let rows = ["01:50", "02:50", "02:10"].map(|time| format!("2026-10-25,{time}:00,{other_time}"));
        let text = format!("Date,Time,changed_at\n{}", rows.join("\n"));
        assert_eq!(
            read_field(&text, &["--time-zone=Europe/Paris"], "@timestamp").await,
            json!(["2026-10-24T23:50:00Z", "2026-10-25T00:50:00Z", "2026-10-25T01:10:00Z"]),
            "{text}"
        );
    }
}

/// Expected failure: only single pauses of `CONTINUATION_TIMEOUT` advance the time.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the time of a busy pipe stopped")]
async fn short_pauses_of_a_pipe_add_up() {
    let (sender, receiver) = mpsc::channel(8);
    tokio::spawn(async move {
        for (number, text) in (1..).zip(["2026-01-02 03:04:05 started"].into_iter().chain(["line"; 50])) {
            sender.send(InputLine { number, content: Ok(LineContent::Text(text.to_owned())) }).await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });
    let (mut reader, mut last_time) = (create_reader(receiver, &[], true), Value::Null);
    while let Some((_, document)) = reader.read_record().await {
        last_time = serde_json::from_str::<Value>(&document.unwrap()).unwrap()["@timestamp"].take();
    }
    assert!(last_time.as_str().unwrap() > "2026-01-02T03:04:10", "the time of a busy pipe stopped");
}

#[tokio::test]
async fn reads_rare_spellings_after_the_seconds() {
    for (time, expected) in [
        ("2026-01-02T10:00:00:123-0800", "2026-01-02T18:00:00.123Z"),
        ("2026-01-02 10:00:00:12", "2026-01-02T10:00:00Z"),
        ("2026-01-02 10:00:00:192.168.0.1", "2026-01-02T10:00:00Z"),
        ("2026-01-02 01:00:00 p.m.", "2026-01-02T13:00:00Z"),
        ("2026-01-02 12:00:00 A.M. CET", "2026-01-01T23:00:00Z"),
        ("2026-01-02 01:00:00 p.m.example", "2026-01-02T01:00:00Z"),
    ] {
        for line in [format!("{time} paid"), json!({"time": time}).to_string()] {
            assert_eq!(read_field(&line, &[], "@timestamp").await, json!([expected]), "{line}");
        }
    }
    let line = json!({"time": "2026-01-02 10:00:00\t-0800"}).to_string();
    assert_eq!(read_field(&line, &[], "@timestamp").await, json!(["2026-01-02T18:00:00Z"]));
}

/// Expected failure: the line has the form of one with milliseconds and a year, and then a host name.
#[tokio::test]
#[should_panic(expected = "a quantity was read as the year")]
async fn quantity_after_a_status_is_no_year_or_zone() {
    let times = read_field("Jan  2 10:00:00:200 2021 bytes", &["--year=2026"], "@timestamp").await;
    assert_eq!(times, json!(["2026-01-02T10:00:00.2Z"]), "a quantity was read as the year");
}

#[tokio::test]
async fn previous_line_decides_an_ambiguous_suffix() {
    for (previous_suffix, suffix, expected) in [
        ("started", "+10 users", "11"),
        ("started", "+1000 stopped", "01"),
        ("started", "+10 LOG:  stopped", "01"),
        ("UTC started", "UTC +1000 rows", "11"),
        ("started", "PM: suspend entry", "11"),
        ("started", "P.M. Smith logged in", "11"),
        ("AM: started", "PM: stopped", "23"),
        ("+00:00 started", "+10:00 stopped", "01"),
        ("UTC started", "+1000 stopped", "01"),
        ("+10 LOG", "+10 users", "01"),
        ("UTC +1000 started", "UTC +1000 stopped", "01"),
    ] {
        let text = format!("2026-01-02 11:00:00 {previous_suffix}\n2026-01-02 11:00:01 {suffix}");
        let actual = read_field(&text, &[], "@timestamp").await;
        assert_eq!(actual[1], format!("2026-01-02T{expected}:00:01Z"), "{text}");
    }
}

#[tokio::test]
async fn byte_count_after_leading_epoch_time_is_no_time() {
    let text = "1767323045 started\nallocated 1073741824 bytes\nlimit 2147483648\nworker 1767323046 started";
    let expected =
        ["05", "05.000000001", "05.000000002", "06"].map(|time| format!("2026-01-02T03:04:{time}Z"));
    assert_eq!(read_field(text, &["--time-format=%s"], "@timestamp").await, json!(expected));
    let text = "1073741824 bytes\nworker 1767323045 started";
    assert_eq!(read_field(text, &["--time-format=%s"], "@timestamp").await[1], "2026-01-02T03:04:05Z");
}

#[tokio::test]
async fn named_format_reads_only_its_own_lines() {
    let samples = [
        (LineFormat::Iso8601, "2026-01-02 03:04:05 a"),
        (LineFormat::Syslog, "Jan  2 03:04:05 host a"),
        (LineFormat::Access, r#"::1 - - [02/Jan/2026:03:04:05 +0000] "GET /""#),
        (LineFormat::NginxError, "2026/01/02 03:04:05 [error] a"),
        (LineFormat::ApacheError, "[Fri Jan 02 03:04:05 2026] [error] a"),
        (LineFormat::JournalFull, "Fri 2026-01-02 03:04:05 UTC host a"),
        (LineFormat::Django, "[02/Jan/2026 03:04:05] a"),
        (LineFormat::Tomcat, "02-Jan-2026 03:04:05 a"),
        (LineFormat::Redis, "1:M 02 Jan 2026 03:04:05 * a"),
        (LineFormat::Clickhouse, "2026.01.02 03:04:05 a"),
        (LineFormat::Rfc2822, "Fri, 02 Jan 2026 03:04:05 a"),
        (LineFormat::Java, "Jan 02, 2026 3:04:05 AM a"),
        (LineFormat::Klog, "I0102 03:04:05.000000 1 a"),
        (LineFormat::Epoch, "1767323045.000 a"),
        (LineFormat::Logfmt, "level=info ts=2026-01-02T03:04:05Z"),
        (LineFormat::Cri, "2026-01-02T03:04:05Z stdout F a"),
    ];
    assert_eq!(samples.map(|sample| sample.0), <LineFormat as clap::ValueEnum>::value_variants());
    for (format, line) in samples {
        for required_format in samples.map(|sample| Some(sample.0)).into_iter().chain([None]) {
            let (sender, receiver) = mpsc::channel(1);
            sender
                .try_send(InputLine { number: 1, content: Ok(LineContent::Text(line.to_owned())) })
                .unwrap();
            drop(sender);
            let mut reader = create_reader(receiver, &[], false);
            reader.parser.required_format = required_format;
            let (_, document) = reader.read_record().await.unwrap();
            let expected_format = required_format.unwrap_or(format);
            let nested_formats =
                [(LineFormat::Cri, LineFormat::Iso8601), (LineFormat::ApacheError, LineFormat::Syslog)];
            if expected_format == format || nested_formats.contains(&(format, expected_format)) {
                assert!(document.unwrap().contains(r#""@timestamp":"2026-01-02T03:04:05Z""#), "{line}");
                assert_eq!(reader.format_counts, [(expected_format, 1)].into(), "{line}");
            } else {
                assert!(document.is_err(), "{line} as {expected_format:?}");
            }
        }
    }
}
