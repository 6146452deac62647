#include "auth/credentials.h"

#include <gtest/gtest.h>

namespace touchline::auth {
namespace {

const credentials signer("0123456789abcdefghijklmnopqrstuv");
const session_claims session{{4001, 0xdeadbeef, 0x0123456789abcdef}, 77, 39, {999, 27, 3}};

std::string receipt_for(const session_id& id, const sessions::impression& seen) {
  std::string text;
  signer.append_receipt(text, id, seen);
  return text;
}

TEST(credentials, a_token_carries_its_ticket) {
  const auto read = signer.read_token(signer.token_for(session));
  ASSERT_TRUE(read);
  EXPECT_EQ(read->session, session.session);
  EXPECT_EQ(read->match, 77);
  EXPECT_EQ(read->nearest_site, 39);
  EXPECT_EQ(read->first_choice, session.first_choice);
}

TEST(credentials, a_receipt_carries_its_impression_for_one_session_only) {
  const std::uint64_t greatest_version = (std::uint64_t{1} << 53) - 1;
  const std::string receipt = receipt_for(session.session, {5399, 12, greatest_version});
  const auto read = signer.read_receipt(session.session, receipt);
  ASSERT_TRUE(read);
  EXPECT_EQ(read->segment, 5399);
  EXPECT_EQ(read->sponsor, 12);
  EXPECT_EQ(read->version, greatest_version);
  EXPECT_FALSE(signer.read_receipt({4001, 0xdeadbeef, 0}, receipt));
}

TEST(credentials, any_changed_character_is_refused) {
  const std::string token = signer.token_for(session);
  const std::string receipt = receipt_for(session.session, {1, 2, 3});
  for (int byte = 0; byte < 256; ++byte) {
    for (std::size_t at = 0; at < token.size(); ++at) {
      std::string changed = token;
      changed[at] = static_cast<char>(byte);
      EXPECT_EQ(signer.read_token(changed).has_value(), changed == token);
      changed = receipt;
      changed[at % receipt.size()] = static_cast<char>(byte);
      EXPECT_EQ(signer.read_receipt(session.session, changed).has_value(), changed == receipt);
    }
  }
  EXPECT_FALSE(signer.read_token(""));
  EXPECT_FALSE(signer.read_token(token + "A"));
}

TEST(credentials, another_clusters_are_refused) {
  const credentials other(std::string(32, 'k'));
  EXPECT_FALSE(other.read_token(signer.token_for(session)));
  EXPECT_FALSE(other.read_receipt(session.session, receipt_for(session.session, {1, 2, 3})));
}

}  // namespace
}  // namespace touchline::auth
