#include "ctl/shared_names.h"

#include <gmock/gmock.h>

#include "cluster/config/certificates.h"
#include "ctl/cluster_layout.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::ctl {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::ThrowsMessage;

struct shared_names : ::testing::Test {
  shared_names() {
    cluster_layout nodes(file, 443, true);
    for (const std::string site : {"london", "paris"}) {
      nodes.add_site(site, 0, 0);
      nodes.add_edge(site, site + "1");
    }
    nodes.add_edge("paris", "paris1");
    nodes.add_origin("origin");
  }

  [[nodiscard]] std::string records(const std::set<std::string>& left_out = {}) const {
    return dns_records(file, left_out, [](const std::string& host) {
      return host == "london1" ? std::vector<std::string>{"192.0.2.1", "2001:db8::1"}
                               : std::vector<std::string>{"192.0.2.2"};
    });
  }

  cluster::settings_file file{.listen = "0.0.0.0", .shared_url = "https://live.example.com"};
};

TEST_F(shared_names, have_a_record_for_each_address_of_each_edge_on_their_port) {
  EXPECT_EQ(records(),
            "live.example.com. 20 IN A 192.0.2.1 ; london-m0\n"
            "live.example.com. 20 IN AAAA 2001:db8::1 ; london-m0\n"
            "live.example.com. 20 IN A 192.0.2.2 ; paris-m0\n"
            "; paris-m1 is left out, as its port is not 443.\n");
}

TEST_F(shared_names, say_when_one_site_is_all_that_they_lead_to) {
  EXPECT_THAT(records({"paris-m0"}),
              AllOf(HasSubstr("will not outlive site london"), Not(HasSubstr("192.0.2.2"))));
  file.sites[1].shared_url = "https://fr.example.com";
  EXPECT_THAT(records(), HasSubstr("fr.example.com. 20 IN A 192.0.2.2"));
}

TEST_F(shared_names, that_no_record_could_serve_are_refused) {
  for (const auto& [url, cause] :
       {std::pair("https://live.example.com:8443", "no edge in service has port 8443"),
        {"https://192.0.2.9", "only a name has records"},
        {"", "has a shared_url"}}) {
    file.shared_url = url;
    EXPECT_THAT([&] { return records(); }, ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
  }
}

TEST_F(shared_names, must_be_origins_and_no_single_nodes) {
  for (const auto& [url, cause] : {std::pair("https://live.example.com/", "no path or final slash"),
                                   {"live.example.com", "must be like"},
                                   {"http://london1:443", "is the URL of 'london-m0' alone"}}) {
    file.sites[0].shared_url = url;
    EXPECT_THAT([&] { check_settings_file(file); }, ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
  }
}

TEST_F(shared_names, give_haproxy_the_other_sites_as_backups) {
  file.nodes[0].agent_port = 9000;
  file.certificate_file = "chain.pem";
  EXPECT_EQ(haproxy_servers(file, {"paris-m1"}, {"london"}),
            "  server london-m0 london1:443 agent-check agent-port 9000 ssl ca-file '@system-ca' verifyhost "
            "london1\n"
            "  server paris-m0 paris1:443 ssl ca-file '@system-ca' verifyhost paris1 backup\n");
  EXPECT_THROW(haproxy_servers(file, {}, {"rome"}), std::runtime_error);
}

TEST_F(shared_names, never_have_haproxy_check_a_certificate_by_an_address) {
  file.nodes[0].host = "192.0.2.1";
  file.https = true;
  EXPECT_THAT(haproxy_servers(file, {"paris-m0", "paris-m1"}, {}), HasSubstr("verifyhost localhost\n"));
  const testing::scratch_folder scratch;
  file.certificate_file = scratch.path() / "chain.pem";
  EXPECT_THAT([&] { return haproxy_servers(file, {}, {}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("by its IP address")));
  util::write_file(file.certificate_file,
                   cluster::issue_certificate(cluster::make_authority(), {"*.example.com"}).certificate);
  EXPECT_THAT(haproxy_servers(file, {}, {}), HasSubstr("verifyhost edge.example.com\n"));
}

TEST_F(shared_names, let_no_viewer_of_haproxy_choose_its_country) {
  file.geo.database = "countries.mmdb";
  EXPECT_THAT([&] { return haproxy_servers(file, {}, {}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("trusted_proxies")));
  file.geo = {.trusted_proxies = {"10.0.0.1"}, .country_header = "Country"};
  EXPECT_THAT(haproxy_servers(file, {}, {}), HasSubstr("http-request del-header Country\n"));
}

}  // namespace
}  // namespace touchline::ctl
