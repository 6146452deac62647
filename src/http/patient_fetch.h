// A blocking request whose answer may be long in coming over a thin link.
#pragma once

#include "http/http_client.h"

namespace touchline::http {

/// As fetch(), but the request's time-out starts again whenever bytes arrive.
fetched fetch_while_arriving(std::string_view origin, client_request request,
                             const http_client_options& options = {});

}  // namespace touchline::http
