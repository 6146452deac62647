// What a viewer's page needs beside its session: the pages' own files, the API's description, and a match's
// catalogue, looks and images. They rest only on the match, so each of an edge's viewer loops serves them by
// itself.
#pragma once

#include <functional>
#include <string_view>

#include "admin/match_images.h"
#include "auth/sign_in.h"
#include "model/match_freshness.h"

namespace touchline::admin {

/// Calls back, now or shortly, with the match. If there is none it answers 404 or 503 itself instead.
using match_finder = std::function<void(std::string_view name, freshness needed, http::response_handle,
                                        std::function<void(const model::match_info&)>)>;

/// The operator's, the monitor's or the publisher's.
bool is_staff_token(const cluster::keys& secrets, std::string_view token);

class description_routes {
 public:
  description_routes(const cluster::keys& secrets, auth::sign_in& members, match_finder with_match,
                     blob_reader read_blob)
      : secrets_(secrets),
        members_(members),
        with_match_(std::move(with_match)),
        read_blob_(std::move(read_blob)) {}

  /// False if the request is for none of these.
  bool handle(const http::request& request, const http::response_handle& reply);

 private:
  void logo(const http::request& request, const http::response_handle& reply);
  void catalogue(const http::request& request, const http::response_handle& reply);

  const cluster::keys& secrets_;
  auth::sign_in& members_;
  match_finder with_match_;
  blob_reader read_blob_;
};

}  // namespace touchline::admin
