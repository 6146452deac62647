#include "auth/credentials.h"

#include <gtest/gtest.h>

namespace touchline::auth {
namespace {

const std::vector<std::string> keys{"0123456789abcdefghijklmnopqrstuv"};
const credentials signer(keys);
const session_claims session{{4001, 0xdeadbeef, 0x0123456789abcdef},
                             77,
                             39,
                             {999, 27, 3},
                             12,
                             0xfedcba9876543211,
                             {{1, 0xffffffffffff}}};

std::string receipt_for(const session_id& id, const impression& seen) {
  std::string text;
  signer.append_receipt(text, id, seen);
  return text;
}

TEST(credentials, a_token_carries_its_claims) {
  const auto read = signer.read_token(signer.token_for(session));
  ASSERT_TRUE(read);
  EXPECT_EQ(read->session, session.session);
  EXPECT_EQ(read->match, 77);
  EXPECT_EQ(read->nearest_site, 39);
  EXPECT_EQ(read->first_choice, session.first_choice);
  EXPECT_EQ(read->first_receipt, 12);
  EXPECT_EQ(read->member, session.member);
  EXPECT_EQ(read->sponsors, session.sponsors);
}

TEST(credentials, the_start_of_a_token_of_any_format_names_its_session) {
  const std::string token = signer.token_for(session);
  EXPECT_EQ(session_named_in(token), session.session);
  EXPECT_EQ(session_named_in("AQAAD6Herb7vASNFZ4mrze8AAABNACcD5wAbAAPx-j18SGE5X9BORoGRlA_3"),
            session.session);
  for (std::size_t length = 0; length < 24; ++length) {
    EXPECT_EQ(session_named_in(token.substr(0, length)), std::nullopt);
  }
  EXPECT_EQ(session_named_in("%" + token), std::nullopt);
}

TEST(credentials, a_token_carries_the_first_choice_of_picture) {
  session_claims claims = session;
  claims.first_choice = {999, 999, no_sponsor, 0, picture_choice::clean};
  EXPECT_EQ(signer.read_token(signer.token_for(claims)).value().first_choice, claims.first_choice);
}

TEST(credentials, a_token_of_format_1_has_no_limits) {
  const auto read = signer.read_token("AQAAD6Herb7vASNFZ4mrze8AAABNACcD5wAbAAPx-j18SGE5X9BORoGRlA_3");
  ASSERT_TRUE(read);
  EXPECT_EQ(read->session, session.session);
  EXPECT_EQ(read->first_choice, session.first_choice);
  EXPECT_EQ(read->first_receipt, 0);
  EXPECT_TRUE(read->sponsors.allows("aurora"));
}

TEST(credentials, both_keys_of_a_rotation_are_accepted) {
  const std::vector<std::string> both{std::string(32, 'k'), keys.front()};
  const credentials rotating(both);
  EXPECT_TRUE(rotating.read_token(signer.token_for(session)));
  EXPECT_TRUE(rotating.read_receipt(session.session, receipt_for(session.session, {1, 2, 3})));
  EXPECT_FALSE(signer.read_token(rotating.token_for(session)));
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

TEST(credentials, a_token_carries_a_country_beside_its_sponsors) {
  session_claims abroad = session;
  abroad.country = {{'I', 'E'}};
  abroad.sponsors.add("zest");
  const session_claims read = signer.read_token(signer.token_for(abroad)).value();
  EXPECT_EQ(read.country.text(), "IE");
  EXPECT_EQ(read.sponsors.name_hashes, abroad.sponsors.name_hashes);
  EXPECT_FALSE(signer.read_token(signer.token_for(session)).value().country.known());
}

TEST(credentials, the_country_that_a_join_came_from_is_no_claim) {
  session_claims located = session;
  located.located = {{'I', 'E'}};
  const session_claims read = signer.read_token(signer.token_for(located)).value();
  EXPECT_EQ(read.located.text(), "IE");
  EXPECT_FALSE(read.country.known());
}

TEST(credentials, a_token_carries_the_place_of_its_join_with_no_country) {
  session_claims late = session;
  late.joined = 2700;
  late.sponsors.add("zest");
  const session_claims read = signer.read_token(signer.token_for(late)).value();
  EXPECT_EQ(read.joined, late.joined);
  EXPECT_EQ(read.sponsors, late.sponsors);
  EXPECT_FALSE(read.country.known());
}

TEST(credentials, a_token_carries_what_earlier_sessions_claimed) {
  session_claims second = session;
  second.claimed = {{3, 3}, {90, UINT32_MAX - 1}};
  second.sponsors.add("zest");
  const session_claims read = signer.read_token(signer.token_for(second)).value();
  EXPECT_EQ(read.claimed, second.claimed);
  EXPECT_EQ(read.sponsors, second.sponsors);
}

TEST(credentials, another_clusters_are_refused) {
  const std::vector<std::string> other_keys{std::string(32, 'k')};
  const credentials other(other_keys);
  EXPECT_FALSE(other.read_token(signer.token_for(session)));
  EXPECT_FALSE(other.read_receipt(session.session, receipt_for(session.session, {1, 2, 3})));
}

}  // namespace
}  // namespace touchline::auth
