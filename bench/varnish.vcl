vcl 4.1;
# Varnish as a cache in front of the compositing backends, keyed by (segment, combination). The backend holds
# the first request for each, and Varnish's waiting list holds the rest.
# The benchmark fills in the names between at signs.
import directors;

@BACKENDS@

sub vcl_init {
  new compositors = directors.hash();
  @ADD_BACKENDS@
}

sub vcl_recv {
  set req.url = regsub(req.url, "\?.*", "");
  set req.backend_hint = compositors.backend(req.url);
  return (hash);
}

sub vcl_hash {
  hash_data(req.url);
  return (lookup);
}

sub vcl_backend_response {
  set beresp.ttl = 10s;
  set beresp.grace = 0s;
  set beresp.do_stream = false;
  return (deliver);
}
