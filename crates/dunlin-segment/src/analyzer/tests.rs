use super::*;

fn list_tokens(text: &str) -> Vec<String> {
    let mut tokens = Vec::new();
    tokenize(text, |token, _| tokens.push(token.to_owned()));
    tokens
}

#[test]
fn splits_as_the_standard_analyzer() {
    for (text, expected) in [
        (
            "The 2 QUICK Brown-Foxes jumped over the lazy dog's bone.",
            "the 2 quick brown foxes jumped over the lazy dog's bone",
        ),
        ("GET /api/v1/users?id=7 from 192.0.2.1:8080", "get api v1 users id 7 from 192.0.2.1 8080"),
        (
            "java.lang.Thread.run(Thread.java:840) a_b ___ 1,000 a,b",
            "java.lang.thread.run thread.java 840 a_b 1,000 a b",
        ),
        ("\x1b[1;38;5;196mERROR\x1b[0m\x1b[Kcafé\x1b(B\x1b[mdone \x1bé \x1b[12", "error café done é 12"),
        ("© m² ™ ¾ → 🇫🇷 #\u{fe0f}\u{20e3}", "© m ™ 🇫🇷 #\u{fe0f}\u{20e3}"),
        ("İSTANBUL ΟΔΟΣ café 日本 カタカナ 🔥 ภาษาไทย", "istanbul οδοσ café 日 本 カタカナ 🔥 ภาษาไทย"),
    ] {
        assert_eq!(list_tokens(text).join(" "), expected);
    }
    assert_eq!(list_tokens(&"x".repeat(600)).iter().map(String::len).collect::<Vec<_>>(), [255, 255, 90]);
}

#[test]
fn fast_paths_agree_with_unicode_path() {
    let mut rng = fastrand::Rng::with_seed(4);
    let alphabets = [
        "aZ19_.:,;' -\"\n\r",
        "ab.",
        "12,",
        "abcdefghijklmnopqrstuvwxyz0123456789_ABCDEFGHIJKLMNOPQRSTUVWXY.",
        "a1. é日",
    ];
    let mut alphabets: Vec<Vec<char>> = alphabets.iter().map(|alphabet| alphabet.chars().collect()).collect();
    // Escape sequences are skipped before either path runs.
    alphabets.push((0..128).filter(|&byte| byte != ESCAPE).map(char::from).collect());
    for alphabet in alphabets.iter().cycle().take(12_000) {
        let text: String = (0..rng.usize(..330)).map(|_| alphabet[rng.usize(..alphabet.len())]).collect();
        let (mut actual, mut expected) = (Vec::new(), Vec::new());
        visit_token_spans(text.as_bytes(), |span, has_digit| actual.push((span, has_digit)));
        visit_unicode_spans(&text, 0, &mut |span, has_digit| expected.push((span, has_digit)));
        assert_eq!(actual, expected, "{text:?}");
    }
}
