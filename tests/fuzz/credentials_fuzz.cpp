// A session token or a receipt is accepted only in the one spelling that an edge would have issued, and no
// other text is a member's token. The genuine ones are also damaged by the input, to get past the decoding.
#include "auth/credentials.h"
#include "auth/member_token.h"
#include "harness.h"

namespace {

std::string damaged(std::string genuine, std::string_view input) {
  for (std::size_t index = 0; index < std::min(genuine.size(), input.size()); ++index) {
    genuine[index] = static_cast<char>(genuine[index] ^ input[index]);
  }
  return genuine;
}

}  // namespace

void fuzz_one(std::string_view input) {
  static const std::vector<std::string> keys{"0123456789abcdefghijklmnopqrstuv"};
  static const touchline::auth::credentials signer(keys);
  const touchline::session_claims viewer{.session = {1, 2, 3}, .match = 4};
  const std::string token = signer.token_for(viewer);
  std::string receipt;
  signer.append_receipt(receipt, viewer.session, {.segment = 17, .sponsor = 1, .version = 5});

  for (const std::string& text : {std::string(input), damaged(token, input), damaged(receipt, input)}) {
    require(signer.read_token(text).has_value() == (text == token));
    require(signer.read_receipt(viewer.session, text).has_value() == (text == receipt));
    require(!signer.read_receipt({1, 2, 4}, text));
  }
  require(std::holds_alternative<touchline::auth::token_fault>(
      touchline::auth::read_member_token(input, {.settings = {}, .secrets = keys})));
}
