package rpc

import "siteshift.example/siteshift/api"

// PredictCommands returns what commands would cost if they ran in order from the current state.
var PredictCommands = NewUnary[api.PredictRequest, api.Predictions]("/siteshift.v1.Operator/PredictCommands", Team)
