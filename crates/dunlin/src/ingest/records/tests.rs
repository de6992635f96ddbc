use clap::Parser;
use serde_json::json;

use super::*;
use crate::ingest::input::{InputFormat, read_lines};
use crate::ingest::line_time::TimeArguments;

#[derive(Parser)]
struct TestArguments {
    #[command(flatten)]
    time: TimeArguments,
}

/// The documents of a file that was last changed on 2026-01-10. A refusal is a string.
async fn read_documents(text: &str, flags: &[&str]) -> Vec<Value> {
    let (sender, receiver) = mpsc::channel(1_000);
    let text = text.to_owned();
    tokio::task::spawn_blocking(move || read_lines(text.as_bytes(), InputFormat::Auto, None, &sender))
        .await
        .unwrap()
        .unwrap();
    let arguments = TestArguments::parse_from([&["ingest"], flags].concat()).time;
    let parser = TimeParser::new(arguments, "2026-01-10T00:00:00Z".parse().ok());
    let (mut reader, mut documents) = (RecordReader::new(receiver, parser, true, false), Vec::new());
    while let Some((_, document)) = reader.read_record().await {
        documents.push(document.map_or_else(Value::String, |json| serde_json::from_str(&json).unwrap()));
    }
    documents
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
        "2026/01/02 03:04:05 [error] 7#7: failed",
        "2026-01-02 03:04:05,000 - INFO - expires 2030-01-01 00:00:00",
        "[main] INFO [2026-01-02T04:04:05+01] started",
        "I, [2026-01-02T03:04:05.000000 #1]  INFO -- : started",
        "1:M 02 Jan 2026 03:04:05.000 * ready",
        "E0102 03:04:05.000000       1 main.go:7] failed",
        r#"level=info msg="a \" ts=2001-01-01T00:00:00Z" ts=2026-01-02T03:04:05Z t=5"#,
        r#"time="2026-01-02 03:04:05" level=info"#,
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
    assert_eq!(read_documents(r#"{"time":12}"#, &[]).await, [json!({"time": 12})]);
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
    assert_eq!(
        read_documents(r#"{"ts":1767323045}"#, &["--no-parse-time"]).await,
        [json!({"ts": 1767323045})]
    );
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
