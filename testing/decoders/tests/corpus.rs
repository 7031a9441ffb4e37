//! Replays what the fuzzers kept: one input to a line, in hexadecimal.

/// Inputs that once broke a decoder. No minimising touches them.
const CRASHES: &str = include_str!("../../fuzz/crashes.hex");

macro_rules! replay {
    ($($decoder:ident),*) => {$(
        #[test]
        fn $decoder() {
            let corpus = include_str!(concat!("../../fuzz/corpus/", stringify!($decoder), ".hex"));
            assert!(!corpus.is_empty());
            for line in corpus.lines().chain(CRASHES.lines()) {
                println!("{line}");
                tessera_decoders::$decoder(&hex::decode(line).unwrap());
            }
        }
    )*};
}

replay!(request, frame, entries, segments, chunk);
