#include "edge/session_urls.h"

#include <gtest/gtest.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

TEST(session_urls, a_request_is_misdirected_only_if_it_names_another_edge_than_its_connection_did) {
  simulated_network net({.sites = 3, .machines = 1});
  const edge::session_urls urls(net.edges[0].view, net.edges[0].core.context().signer, {"http://2"});
  const auto is_misdirected = [&](std::string_view dialled, std::string_view host) {
    const std::vector<http::http_field> fields{{"Host", host}};
    return urls.is_misdirected({.fields = fields, .server_name = dialled});
  };
  EXPECT_TRUE(is_misdirected("0", "1"));
  EXPECT_TRUE(is_misdirected("0", "1:80"));
  EXPECT_FALSE(is_misdirected("0", "0"));
  EXPECT_FALSE(is_misdirected("1", "0")) << "it has come to the right edge all the same";
  EXPECT_FALSE(is_misdirected("1", "1:80")) << "a new connection would lead here again";
  EXPECT_FALSE(is_misdirected("", "1"));
  EXPECT_FALSE(is_misdirected("0", "2")) << "that is a shared URL";
  EXPECT_FALSE(is_misdirected("0", "a.proxy"));
}

}  // namespace
}  // namespace touchline::testing
