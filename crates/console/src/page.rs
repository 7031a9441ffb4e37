//! The console's files, which are part of the binary. The policy forbids the browser any others.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, content type and text.
const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../assets/console.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
    ("/console.js", SCRIPT, include_str!("../assets/console.js")),
    ("/charts.js", SCRIPT, include_str!("../assets/charts.js")),
    ("/mosaic.js", SCRIPT, include_str!("../assets/mosaic.js")),
    ("/moves.js", SCRIPT, include_str!("../assets/moves.js")),
    ("/nodes.js", SCRIPT, include_str!("../assets/nodes.js")),
    ("/show.js", SCRIPT, include_str!("../assets/show.js")),
    ("/top.js", SCRIPT, include_str!("../assets/top.js")),
];

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}
