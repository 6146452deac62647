-- For wrk: joins the built-in match as fast as it can. Pass a member token in TOKEN.
wrk.method = "POST"
wrk.headers["Authorization"] = "Bearer " .. os.getenv("TOKEN")
wrk.body = '{"language":"en","stats":"score","sponsor":"aurora"}'
