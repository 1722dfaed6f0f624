use super::*;

const HEADER: &str = "time_us,session,node,op,pages\n";

fn parse_trace(text: &str) -> Result<Trace> {
    Trace::parse(text.as_bytes(), &["primary", "replica-0"], 1000)
}

#[test]
fn parses_steps_ranges_and_waits() {
    let trace = parse_trace(&format!("{HEADER}15,7,replica-0,query,0;42;+250;+1;88 500-507\n"));
    let requests: Vec<_> =
        Arc::new(trace.unwrap()).split_sessions(Share::WHOLE, 1).remove(0).collect();
    let items = [
        Item::from_page(0),
        Item::EndStep { wait_us: 0 },
        Item::from_page(42),
        Item::EndStep { wait_us: 251_000 },
        Item::from_page(88),
        Item::Pages { first: 500, count: 8 },
    ];
    let kind = RequestKind::Query { class: QueryClass::Regular, target: Target::Compute(1) };
    assert_eq!(
        requests,
        [Request { scheduled_us: 15, session_index: 0, kind, items: items[..].into() }]
    );
}

#[test]
fn keeps_each_session_in_one_partition() {
    let rows = "1,a,primary,commit,1\n2,b,primary,query,2\n3,a,replica-0,query,3\n";
    let trace = Arc::new(parse_trace(&format!("{HEADER}{rows}")).unwrap());
    let times: Vec<Vec<_>> = (trace.split_sessions(Share::WHOLE, 2).into_iter())
        .map(|source| source.map(|request| request.scheduled_us).collect())
        .collect();
    assert_eq!(times, [vec![1, 3], vec![2]]);
}

#[test]
fn accepts_files_as_editors_and_spreadsheets_save_them() {
    let expected = parse_trace(&format!("{HEADER}1,3,primary,commit,5 6\n")).unwrap();
    let variants = [
        "\u{feff}time_us,session,node,op,pages\r\n1,3,primary,commit,5 6\r\n",
        "\n Time_us , Session, Node, Op, Pages\n,,,,\n  \n 1 , 3 , Primary , COMMIT , 5  6 ,\n\n",
        "# a comment, with a comma\ntime_us;session;node;op;pages\n1.0;3;primary;commit;5 6\n",
        "time_us\tsession\tnode\top\tpages\n1E+00\t3\tprimary\tcommit\t5 6\n",
        "op,pages,note,time_us,session,node\ncommit,\"5 6\",text,1,3,primary",
    ];
    for text in variants {
        assert_eq!(parse_trace(text).unwrap(), expected, "{text:?}");
    }
}

#[test]
fn errors_name_the_line_and_the_value() {
    let cases = [
        ("4,1,primary,query,1", "time_us 4 follows 5"),
        ("1.5,1,primary,query,1", "time_us \"1.5\""),
        ("#N/A,1,primary,query,1", "time_us \"#N/A\""),
        ("6,1,replica-1,query,1", "node \"replica-1\""),
        ("6,1,replica-0,commit,1", "not \"replica-0\""),
        ("6,1,primary,delete,1", "op \"delete\""),
        ("6,1,primary,query,990-1000", "page 1000 is not below page_count 1000"),
        ("6,1,primary,query,9-3", "\"9-3\" ends before"),
        ("6,1,primary,query,1 +250", "\"+250\" is not a page"),
        ("6,1,primary,query,+250", "names no page"),
        ("6,1,primary,query,1,2", "field \"2\" has no column"),
        ("6,1,primary,query", "pages is empty"),
    ];
    for line_ending in ["\n", "\r\n"] {
        for (row, expected) in cases {
            let text = format!("{HEADER}5,1,primary,query,1\n\n{row}\n").replace('\n', line_ending);
            let message = format!("{:#}", parse_trace(&text).unwrap_err());
            assert!(message.starts_with("line 4: ") && message.contains(expected), "{message}");
        }
    }
}

#[test]
fn measures_a_short_trace_for_a_second() {
    let trace = parse_trace(&format!("{HEADER}3000000,1,primary,query,1\n")).unwrap();
    let ends_us = [0, 3, 4].map(|seconds| trace.compute_end_us(Duration::from_secs(seconds)));
    assert_eq!(ends_us, [3_000_001, 4_000_000, 3_000_001]);
}
