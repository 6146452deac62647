#include "ctl/nginx_cache.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/config/host_keys.h"
#include "cluster/config/removed_nodes.h"
#include "ctl/cluster_layout.h"
#include "ctl/host_plan.h"
#include "support/scratch_folder.h"

namespace touchline::ctl {
namespace {

using ::testing::HasSubstr;

struct nginx_cache : ::testing::Test {
  nginx_cache() {
    apply_plan({.sites = {{"a", {"a1", "a2"}}, {"b", {"b1", "b2"}}}, .origins = {"o1"}}, file);
    file.cdns = {{"http://cdn.example.com"}};
    create_cluster(file);
    cluster::write_host_keys(file);
  }
  [[nodiscard]] std::string printed() const {
    return nginx_cache_settings(
        file, {.addresses_of = [](const std::string& host) { return std::vector{"2001:db8::" + host}; }});
  }

  testing::scratch_folder scratch;
  cluster::settings_file file{.listen = "0.0.0.0", .path = scratch.path() / "touchline.toml"};
};

TEST_F(nginx_cache, asks_one_edge_of_each_site_and_none_that_is_removed) {
  cluster::add_removed_nodes(file, {"b-m0"});
  EXPECT_THAT(printed(), HasSubstr(R"({
  server a1:8100;
  server a1:8100 backup max_fails=0;
  server a2:8100 backup max_fails=0;
  server b2:8100;
  server b2:8100 backup max_fails=0;
  keepalive)"));
}

TEST_F(nginx_cache, takes_a_miss_to_the_edge_that_its_url_names_and_then_to_another_site) {
  EXPECT_THAT(printed(),
              AllOf(HasSubstr(fmt::format("  {0} touchline_edge_{0};", file.nodes[1].id)),
                    HasSubstr("{\n  server a2:8100 max_fails=0;\n  server b1:8100 backup max_fails=0;\n")));
}

TEST_F(nginx_cache, can_be_any_of_several_cdns_that_are_signed_for_it) {
  file.cdns = {{.url = "http://a:81", .signing = "hmac-sha256"}, {"http://b:82"}, {"http://c:83"}};
  const cluster::settings_file read = cluster::parse_settings_file(cluster::to_toml(file), file.path);
  EXPECT_THAT(nginx_cache_settings(read, {}), HasSubstr("listen 82 "));
  EXPECT_THAT(nginx_cache_settings(read, {.url = "http://c:83"}), HasSubstr("listen 83 "));
  EXPECT_THROW(nginx_cache_settings(read, {.url = "http://a:81"}), std::runtime_error);
}

TEST_F(nginx_cache, settings_of_cdns_that_cannot_work_are_refused) {
  using cdns = std::vector<cluster::cdn_settings>;
  for (const auto& [wrong, cause] : std::vector<std::pair<cdns, std::string>>{
           {{{"http://a"}, {"http://a"}}, "two of [[cdn]]"},
           {{{"http://a"}, {""}}, "must be like"},
           {{{"http://a"}, {"http://b", "all"}}, "the same value of carries"},
           {{{.url = "http://a", .signing = "akamai"}}, "needs a key_file"},
           {{{.url = "http://a", .key_file = "key"}}, "uses cdn_secret"},
           {{{.url = "http://a", .signing = "cloudfront", .key_file = "key"}}, "key_id"}}) {
    file.cdns = wrong;
    EXPECT_THAT([this] { cluster::parse_settings_file(cluster::to_toml(file), file.path); },
                ::testing::ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
  }
}

TEST_F(nginx_cache, checks_each_edge_by_its_own_name) {
  file.certificate_file = "chain.pem";
  EXPECT_THAT(printed(), AllOf(HasSubstr("default a1;"), HasSubstr("server [2001:db8::b1]:8100;"),
                               HasSubstr(R"(\Q[2001:db8::b1]:8100\E$" b1;)")));
}

}  // namespace
}  // namespace touchline::ctl
