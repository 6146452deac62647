#include "ctl/enrolment_token.h"

#include <absl/time/clock.h>

#include <stdexcept>

#include "util/bytes.h"

namespace touchline::ctl {

enrolment_token enrolment_token::to_join(std::string_view operator_token, const std::string& site,
                                         millis lifetime_ms) {
  return with_claims(operator_token,
                     util::to_base64url(util::dump(
                         {{"site", site}, {"expires_ms", absl::ToUnixMillis(absl::Now()) + lifetime_ms}})));
}

enrolment_token enrolment_token::of_edge(std::string_view secret, const std::string& edge) {
  return with_claims(secret, util::to_base64url(util::dump({{"edge", edge}})));
}

enrolment_token enrolment_token::with_claims(std::string_view secret, std::string_view claims) {
  // Every node holds the SHA-256 of the operator's token, which HMAC would take in place of a long key.
  const std::string key = util::sha256("touchline enrolment " + std::string(secret));
  return {std::string(claims), util::to_base64url(util::hmac_sha256(key, claims))};
}

enrolment_token enrolment_token::parse(std::string_view text) {
  const std::size_t dot = text.find('.');
  if (dot == std::string_view::npos) {
    throw std::runtime_error("that is not a token from 'touchline token join'");
  }
  return {std::string(text.substr(0, dot)), std::string(text.substr(dot + 1))};
}

std::string enrolment_token::claim(const char* name) const {
  util::json all = util::parse_json(util::from_base64url(claims).value_or("")).value_or(nullptr);
  const bool valid = all.is_object() && all[name].is_string() &&
                     (!all.contains("expires_ms") || all["expires_ms"] > absl::ToUnixMillis(absl::Now()));
  return valid ? all[name].get<std::string>() : "";
}

}  // namespace touchline::ctl
