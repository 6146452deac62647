#include "ctl/nginx_cache.h"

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
    file.cdn.url = "http://cdn.example.com";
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

TEST_F(nginx_cache, checks_each_edge_by_its_own_name) {
  file.certificate_file = "chain.pem";
  EXPECT_THAT(printed(), AllOf(HasSubstr("default a1;"), HasSubstr("server [2001:db8::b1]:8100;"),
                               HasSubstr(R"(\Q[2001:db8::b1]:8100\E$" b1;)")));
}

}  // namespace
}  // namespace touchline::ctl
