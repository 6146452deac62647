// The tokens with which a host joins a cluster by itself, and leaves it again.
//
// A token is its claims and a key, which is derived from those and a secret: the operator's token for a token
// to join, and the server's own for an edge's, which must outlast rotations. The key is never sent. Both
// sides seal their messages with it, so each knows the other without any certificate.
#pragma once

#include <string>
#include <string_view>

#include "util/json.h"
#include "util/secret_box.h"
#include "util/types.h"

namespace touchline::ctl {

constexpr std::string_view claims_header = "Touchline-Claims";

struct enrolment_token {
  std::string claims;  // JSON, in base64url
  std::string key;

  /// Any new host may join that site until then.
  static enrolment_token to_join(std::string_view operator_token, const std::string& site,
                                 millis lifetime_ms);
  /// It removes that edge. With its host's private key, it also gets that host's present files.
  static enrolment_token of_edge(std::string_view secret, const std::string& edge);
  /// The token that a client must hold if it presents these claims.
  static enrolment_token with_claims(std::string_view secret, std::string_view claims);
  /// Throws if it is no token.
  static enrolment_token parse(std::string_view text);

  [[nodiscard]] std::string text() const { return claims + "." + key; }
  /// Empty if it has no such claim, or has expired.
  [[nodiscard]] std::string claim(const char* name) const;
  [[nodiscard]] util::secret_box for_request() const { return util::secret_box("request " + key); }
  /// With a secret that the two sides have agreed, so that a token which leaks later opens no answer.
  [[nodiscard]] util::secret_box for_answer(const std::string& agreed) const {
    return util::secret_box("answer " + key + agreed);
  }
};

}  // namespace touchline::ctl
